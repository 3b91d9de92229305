# A source kept a deleted account's mail

**Found by** the tester of the core. A node went down after a handover, and then a moved account was deleted. Its mail stayed readable in the source's pages on the running nodes.

**Cause.** A source keeps moved accounts until their target has three whole copies. No deletion reached it.

**Fix.** Each time that the mover tries to clear up, it first erases the accounts that the target has deleted. That takes level 5.

**Cost.** One more listing for each try. The erasure follows within about half a minute. Mail that is only expunged stays at the source until the growth has cleared up.

**Test.** `test_deletion_amid_growth`.
