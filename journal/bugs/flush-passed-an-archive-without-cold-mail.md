# `archive flush` succeeded while the archive lacked cold mail

**Found by** the tester of cold mail. A restore after such a flush could not read saved mail, and gave no warning:

| trigger | unreadable |
|---|--:|
| A growth while a new archive was filled | 420 of 512 |
| An archive from a backup that dated from before the first cold message | 40 of 40 |
| A new archive, and no `[cold]` in the configs | 5 of 5 |
| `cold verify` was still mending an emptied archive | 39 of 40 |

**Cause.** A count of zero, however old or incomplete, counted as filled. So did any earlier check of the same archive, for whichever accounts. Without `[cold]` nothing was asked.

**Fix.** The archive needs [a proof for every slot](../proving-an-archive-filled.md), and a bad object is noted before it is mended. Each database records that it has cooled mail. A count holds only for the archive and the accounts that it was made for.

**Cost.** `flush` fails in more cases, which the manual lists. Without `[cold]` a new archive cannot be filled, so it fails until the settings are back.

**Test.** `test_cold_mail_fills`, and the tests in `cold::fill`.
