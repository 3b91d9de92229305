# A silent STORE reported flags without its own change

**Found by** the tester of IMAP.

**How it showed.** `UID STORE 1:* +FLAGS.SILENT (\Seen)` after another session's STORE gave the flags without `\Seen`, and nothing corrected them.

**Cause.** A set with `*` reads and tells the news first. The command then took its change for the only one since the client was last told, and hid it.

**Fix.** It goes by what the client knew when the command began, also for `FLAGS.SILENT`. In a pipelined run, an earlier command may tell of a change that came after a later command's. That later one now reports its messages too. This case came from reading, and has no test.

**Cost.** Such a STORE sends the flags of all that it changed, if the folder had any news.

**Test.** `test_racing_sessions`: the rule "own change not shown", and the test of replaced flags.
