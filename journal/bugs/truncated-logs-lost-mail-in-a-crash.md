# Truncated logs lost mail in a crash

**Found by** the reader of an [earlier fix](harmed-logs-ended-with-a-crash.md).

**How it showed.** Another program truncated `log` on the nodes that held a message, and they crashed before they had saved it again from memory. That mail was gone.

**Cause.** The log's two names are one file.

**Fix.** Each write of the log also goes to the file `twin`, and an opening fills the log's gaps from it: [a-second-log-file.md](../a-second-log-file.md). That also covers a log that has lost both names.

**Cost.** The log is written and synced twice. A disk with room holds a second ring for each copy. No format changes, and an older build ignores the file.

**Left.** A disk with under 1 GiB free may have no twin. The tester of this fix found [five gaps](gaps-in-the-twin.md).

**Tests.** `test_their_mail_outlasts_a_crash_before_anyone_has_looked`, `test_twins`, and `twin::*` of `candor-disk`.
