# A command that had waited for its turn ran after its client had left

**What broke.** A STORE or EXPUNGE could wait up to 10 s to be let in, or for a query that it makes first. If its client gave up
meanwhile [behind a partition](clients-that-left-behind-a-partition.md), it ran all the same, over what had been saved since (I11).

**Found** by reading. `a_command_that_waited_for_its_turn_destroys_nothing_once_its_client_has_left` scripts it.

**Cause.** The 2 s after which a client must show that it is there began with the change, and so left out those waits.

**Fix.** They begin when the command is read.
