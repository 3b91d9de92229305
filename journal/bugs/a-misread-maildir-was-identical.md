# A Maildir that a pass had misread was cut over as `identical`

**Found by** the tester who tried the faults in public reports about other mail software. With Dovecot's `DIRNAME=`, the mail of folders named `new` or `tmp` stayed behind. With `INBOX=`, an empty `cur` at the top took INBOX's place.
`SUBSCRIPTIONS=` lost the subscriptions, and another `listescape_char` changed names.

**Cause.** The survey looked for what it knew, and passed over the rest in silence. The comparison reads the source through the same survey, so it could not disagree.

**Fix.** `maildir::search` now gives every entry a place. It is a folder, a message, a known file of a server, or else it is reported, and the account is `INCOMPLETE` until the operator excludes it.
`maildir::layout` doubts each name that another setting would read otherwise, and `settle_inbox` does the same for an INBOX that no server has opened.
Sniffing unknown files for mail was considered and dropped: a list of subscriptions is plain text like any other.

**What stays.** The files cannot tell of a list of subscriptions outside the Maildir, or of an INBOX elsewhere if the one at the top was once in use. The manual says to use IMAP for such settings.

**Cost.** Each survey lists `cur`, `new` and `tmp` once more. A Maildir with files of an unknown program needs one `--exclude` for each name.

**Test.** `passes::accounting` in `transfer`, and `test_migration_folders.OtherSettings` against Dovecot.
