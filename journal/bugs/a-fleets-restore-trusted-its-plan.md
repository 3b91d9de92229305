# A fleet's restore missed orders from after its plan, and kept none on disk

**Found by** the tester of the operator's tools.

**What broke.** A password that the old cluster replaced after `init --restore-from` logged in on the new one. If the cluster's first hold came then, held mail could be expunged. And once the new etcd was wiped, `confirm-accounts` revived replaced passwords. The tester of these fixes added that a migration after `init` made a UIDVALIDITY fall.

**Cause.** A restore of the latest state was not compared with its own history, though that can go on beyond the plan. Only the plan said whether there had ever been a hold. Only etcd had the undone orders, where `candor restore` also writes them to each node.

**Fix.** The accounts are compared whenever the archive goes on beyond the pinned end. An undone hold is noted as the cluster's first, and the archive's notes of UIDVALIDITYs are read again. The nodes of a database's three copies save its undone orders before they seal their copies.

**Cost.** A restore beside a running cluster reads the latest accounts too. Not timed. If etcd is lost after all three copies have moved, or another node confirms before the active has noticed, `confirm-accounts` said only that orders may be missing. From level 6 [the database has them too](../timeline-record.md).

**Tests.** In `test_restored_lockouts.Fleet`: `test_a_migration_from_after_the_plan_makes_no_uidvalidity_fall`, `test_so_it_does_if_the_source_locks_them_out_after_the_plan_was_made`, `test_a_first_hold_from_after_the_plan_keeps_deleted_mail` and `test_so_it_does_after_etcd_has_been_wiped`.
