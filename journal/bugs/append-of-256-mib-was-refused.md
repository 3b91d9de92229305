# An APPEND within 256 MiB got `NO [LIMIT]`

**Found by** the check of the promises, with four messages of 64 MiB.

**Cause.** The limit counted each message's structure too, which a client cannot know.

**Fix.** The messages may have 256 MiB, and their structures as much again (`test_an_append_of_256_mib_is_taken`).

**Cost.** A batch of messages with huge structures can close its mailbox for up to twice as long.
