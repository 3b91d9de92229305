# A master's sessions outlived the master

**What broke.** A thief of a master's password kept every mailbox that he had opened, after `passwd`, `suspend` and `delete` of the master.

**Found by** review.

**Cause.** Such a session carried only the other user's incarnation.

**Fix.** Its connection keeps the master's too, and asks the master's database before each change and after each read, in IDLE and ManageSieve too.

**Cost.** A master's session makes two calls for one, and gets "try again" while the master's own database is away.

**Test.** `test_a_masters_sessions_end_when_its_own_would`.
