# A call that outlived four restarts of its sender doubled a message

**Found** by the cluster simulation, at seed 10069406: a repeated call arrived seven seconds late, and
its sender had restarted four times. We had listed this as a limit too unlikely to matter.

**Cause.** Receipts were kept for a node's four latest runs. A call of an older run looked new.

**Fix.** A run whose receipts go leaves a floor, for good, below which its calls are refused. That is
about 20 bytes a database for each restart of a node.

**Test.** `a_call_that_outlives_many_restarts_of_its_sender_is_not_applied_twice`.
