# After a restart, a bare mount point passed for the archive

**Found by** attacking [the wait for final answers](mail-was-given-up-for-an-answer-that-was-not-final.md). All nodes started without the archive's mount and began a new archive there.
`user salvage --accept-data-loss` then expunged a message that the real one had.

**Cause.** Only a node's memory held when its archive began.

**Fix** (`server/known_archive.rs`). The node keeps that in its data folder, with the URL. Every copy must confirm a loss, so one that remembers is enough. The uploader always does.

**Tests.** `an_emptied_archive_proves_nothing_after_a_restart_either`, `test_no_message_is_given_up_after_all_nodes_have_started_without_the_archives_mount`.

**Cost.** A new file, `known-archive`. Once an archive is gone for good, or has lost both descriptions, nothing is given up or cut until the operator deletes it and restarts, on each node.
A new URL counts as that word. Uploads went to the bare mount point [until later](uploads-went-to-a-bare-mount-point.md). A node that has never seen the real archive under this release cannot know of it.
