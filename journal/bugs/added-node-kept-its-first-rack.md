# An added node kept its first rack

**Found by** the tester of the operator's tools.

**What broke.** Its rack was changed in its config, as the manual says. Two copies stayed in one rack, and `safe-to-stop` agreed to stopping the third.

**Cause.** Only its own config lists such a node. The others went by what `node add` had recorded.

**Fix.** The node records a rack that differs, with a count, so that merging keeps the latest.

**Cost.** None. It needs `upgrade finish`.

**Tests.** `test_the_others_learn_that_an_added_nodes_config_has_another_rack`.
