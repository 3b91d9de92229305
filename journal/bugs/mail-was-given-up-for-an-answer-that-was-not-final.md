# Mail was given up for an answer that was not final

**Found by** attacking [the wait for sources](mail-was-given-up-though-a-source-was-only-down.md). `user salvage --accept-data-loss` expunged a message whose page lay whole on a disk that gave
read errors just then, and one whose page was in an archive that was unmounted. A copy that was still replaying its log, or rebuilding the page, said no after 2 s as well.
And a message that had lost only its structure was expunged if a source of its text returned just after the export.

**Cause.** Giving up took repair's answers, which need only be good enough for a quarantine that ends by itself. A bare mount point lists no pages, and gives no error.

**Fix** (`fetcher/no_source.rs`). A copy names the pages that it may yet get: it is behind, has not tried its own log and the archive to the end, or has a read error. The active waits until
none does. A node remembers when its archive began, and a search of one that began later, or has no description, proves nothing. A lost structure is no ground for giving up.

**Tests.** `nothing_is_given_up_for_a_read_error`, `a_page_that_an_old_copy_cannot_read_just_now_is_not_without_a_source`, `an_emptied_archive_does_not_prove_that_a_page_is_lost`,
`a_message_that_has_lost_only_its_structure_is_not_given_up`. A copy that is behind or rebuilding has none.

**Cost.** A new field between nodes. The commands wait up to 30 s, not 15. A bad sector holds up giving up, and the automatic cuts, until its disk is replaced or the sector is overwritten.
An archive that was emptied on purpose does so [until the operator says so](restart-forgot-the-archive.md).
