# A frozen machine, or ManageSieve, ran the command of a client that had left

**What broke.** Like [a paused node](paused-node-ran-a-command-of-a-client-that-left.md), they could delete what was saved after their client had left unseen. **Found** by reading.

**Cause.** ManageSieve has no line to probe with, and looked only for a close. On a machine whose clocks stood still, an old command looks fresh.

**Fix.** After 2 s of silence, ManageSieve has the kernel send a keepalive, and waits for the answer. Peers drop their links to a machine that is
silent for a second, so after a freeze it makes new ones. IMAP, ManageSieve and the admin port now probe unless they have heard the client since the node last made a link.

**Cost.** A destructive command that is under way when any link comes up is probed: 0.3 s in IMAP, and up to 1 s in ManageSieve.
An operator's change to an account stands still likewise, for up to 1 s, until the keepalive is answered.

**Tests.** `test_a_script_is_changed_only_for_a_client_that_has_waited`, `test_a_command_that_looks_fresh_to_a_machine_that_was_frozen_deletes_no_mail`,
`test_a_request_that_looks_fresh_to_a_machine_that_was_frozen_deletes_no_account`.
