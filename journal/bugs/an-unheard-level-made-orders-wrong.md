# A node that had not heard the level called good orders wrong

**Found by** the tester who checked the clients' record against the promises.

**What broke.** Just after a start with an empty disk and no etcd, a hold or an alias got `400`, "run `candor upgrade finish` first".

**Cause.** Level 0, which means "not heard yet", was compared like an old level.

**Fix.** Each route that refuses by the level first waits up to 5 s to hear it, and else answers `503`. That also covers renames, expiry, default folders, transfers, imports, unusual hashes, checks of scripts and growths.

**Test.** `test_a_node_that_can_ask_nobody_puts_orders_off_and_does_not_call_them_wrong` tries a hold and a rename.
