# Copies that a forcing had left out went on after a restore

**Open. Found by** the tester of this session's fixes to the core, in session 4. Two copies were rebuilt elsewhere, the three present ones and etcd were lost, and the two old ones were forced on.
Later etcd was restored or wiped, and the three came up while the two were down. They served the mailbox that had been given up, and took mail. When the two returned, that mail was set aside without an order.

**Cause.** A doubted record waits for the three copies of the latest placement that they know. None of those saw the forcing, and etcd has forgotten it. Later the forced copies' placement wins.

**Why it is open.** It was found in the last half hour, and no fix was tried. Left to try: asking the archive for its last timeline before a doubted failover, and a wait when a forced copy meets a record that was published since the restore.

**What to do.** After such a forcing, keep the nodes that were left out stopped until the database is online, or start all nodes together.

**Test.** `copies_that_a_forgotten_forcing_left_out_do_not_go_on_by_themselves`, expected to fail. Its control is `copies_that_a_forgotten_forcing_left_out_yield_if_all_start_together`.
