# A POP3 QUIT put `\Deleted` on a copy that was made beside it

**Found by** the tester of the recorded load.

**How it showed.** One app collected a message over POP3 while another filed it. The copy had `\Deleted`, and the next CLOSE there destroyed it. A QUIT that was refused left the flag too.

**Cause.** QUIT was two changes, a store of the flag and an expunge.

**Fix.** It is one `Change::Remove`, which expunges by UID whatever the flags. [commands-of-several-calls.md](../commands-of-several-calls.md) goes through the other commands.

**Cost.** None: it saves a commit. Level 4 has no such change, so the old way stays until `upgrade finish`.

**Test.** `test_a_copy_that_meets_a_pop3_quit_is_not_flagged_as_deleted`. Before the fix, 29 of its 60 rounds left the flag.
