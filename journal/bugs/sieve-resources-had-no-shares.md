# ManageSieve's port, the relay's descriptors and the notes of sendings had no shares

**Found by** review. Two addresses could fill ManageSieve's 256 connections without logging in. Connections to the relay had no
limit, and could take the descriptors of disks and peers. Notes of what was sent grew outside any quota.

**Cause.** The port shared IMAP's limit of 200 for an address. The other two were not counted.

**Fix.** An address gets 10 connections, and a site 30 (`test_one_address_gets_few_of_the_connections`). The relay gets 48, which are
reserved (`a_silent_relay_gets_only_so_many_connections`). An account has at most 32 notes in each of 4,096 ranges of ids
(`notes_of_sendings_are_bounded_and_those_in_doubt_go_last`). Refusing a note instead would let a stranger switch off a user's redirect.

**Cost.** An account with some 80,000 live notes forgets some early, so a sender may be answered again sooner. Nine sites can still fill the port. No format changed.
