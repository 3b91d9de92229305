# Copies that a forcing had left out went on after a restore

**Since fixed** by [the nodes' votes](../the-nodes-vouch-for-etcd.md), which has the present tests and limits. What follows is from before.

**Open. Found by** the tester of the latest fixes to the core. Two copies were rebuilt elsewhere, the three present ones and etcd were lost, and the two old ones were forced on.
Later etcd was restored or wiped, and the three came up while the two were down. They served the mailbox that had been given up, and took mail. When the two returned, that mail was set aside without an order.

**Cause.** A doubted record waits for the three copies of the latest placement that they know. None of those saw the forcing, and etcd has forgotten it. Later the forced copies' placement wins.

**Half fixed.** The setting aside now needs an order. A claim marks the record `forked` if that was published and not in doubt, is a timeline below a copy's log, and has two copies that the forced placement leaves out.
Such a database waits until it is forced, which keeps the forced copies' mail and sets the others aside. Test: `mail_that_left_out_copies_took_after_a_restore_is_set_aside_only_on_an_order`.

**Cost.** One more field in the record, written only during that wait. It also waits if the others took no mail, or if etcd went back unseen to before such a forcing.

**Still open.** The three serve old mail until the two return: nothing that they can ask without the archive knows of the forcing. Asking the archive for its last timeline was not tried.
The operator cannot choose their mail, and forcing's report does not count it, as the status says. By reading, there is no wait if a forced copy has stayed active, or etcd is restored once more.

**What to do.** After such a forcing, keep the nodes that were left out stopped until the database is online, or start all nodes together.

**Test.** `copies_that_a_forgotten_forcing_left_out_do_not_go_on_by_themselves`, expected to fail. Its control is `copies_that_a_forgotten_forcing_left_out_yield_if_all_start_together`.

**Open, and new with that wait.** Found by its tester. A backup of etcd from during the wait brings `forked` back. And if etcd goes back unseen to before an ordinary forcing, copies that have moved since
count as left out. Each needs a needless forcing, and loses no mail, so the fix stays. Dropping the mark once a copy is a timeline beyond the record was not tried, for lack of time.
`a_backup_from_during_that_wait_does_not_bring_it_back` shows the first, and is expected to fail.
