# `safe-to-stop` agreed beside a full stand-in

**Found by** the tester of the commit rule. Among four nodes, the one without a copy had a full disk. `safe-to-stop` agreed to stop a passive, and new mail was then put off until it was back.

**Cause.** Full stand-ins had just [begun to put off mail](a-full-stand-in-was-given-up.md). The command looked only at the room of the other two copies.

**Fix.** It also refuses if every node that is up, and could stand in for one of the stopped node's copies, has no room. It does not foresee a stand-in that has room and fails its writes.

**Cost.** It asks every node that is up for its report.

**Test.** `test_safe_to_stop_refuses_a_copy_whose_only_stand_in_is_full`.
