# A long change whose sender died stayed half done

**Found by** the tester of the recorded load.

**How it showed.** A node died amid a held account's DELETE. Most of that mail was in neither `user export` nor `hold export`.

**Cause.** The list of kept mail was read beside the change, which adds to it. And only a call that had to wait, or another change, took an unfinished one further.

**Fix.** That list waits for the change. From level 5 on, the database lists the accounts with an unfinished one, and its active finishes each that has no job.

**Cost.** One key for each long change.

**Test.** `database::tests::orphans`.
