# An incomplete list of orders let a locked-out user in

**Found by** reviewers of the design and of the known issues.

**What broke.** A node with a new disk or a damaged file answered that it had no orders. A restore for `candor dev` trusted an archive that lacked one. Two nodes could tear the list in a timeline's record, which stopped mail.
To keep the list complete, a lockout was refused while etcd and half of the nodes were away.

**Cause.** Logins and mail went on if the list seemed complete.

**Fix.** Nothing opens by the list. A lockout is applied even if it cannot be saved first.

**Cost.** See [the decision](../waiting-for-the-operator.md#what-it-costs).

**Tests.** `test_an_order_that_got_503_and_was_not_repeated_outlasts_a_restore`, `test_orders_saved_first`.
