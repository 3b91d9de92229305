# `user restore` held every message of the account in memory, twice

**Found by** the tester of access and stress.

**What broke.** With nothing to put back, 16,384 messages with 250 keywords took 330 MiB in the node.

**Cause.** It listed both sides in full, with their flags.

**Fix.** It first compares the two a few messages at a time, and keeps only the UIDs of those that have stayed. Flags are read when a message is put back. `put-back` shares this.

**Cost.** The old side is listed up to three times. Memory still grows with the messages that have come or gone.

**Test.** `test_messages_that_have_stayed_take_no_memory`.
