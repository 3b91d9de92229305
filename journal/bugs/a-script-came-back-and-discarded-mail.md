# A script came back, and discarded or forwarded new mail

**Found by** a reviewer of the design.

**What broke.** Its owner had replaced it, and a forcing or restore undid that.

**Cause.** Changes of scripts were not among the noted orders.

**Fix.** Every script from before is restrained until its owner or an operator allows it. That holds from format level 7 on.

**Cost.** See [the decision](../waiting-for-the-operator.md#what-it-costs).

**Tests.** `test_restrained_scripts`.
