# An active without etcd blocked rebuilds and drains

**Found by** the tester who checked the clients' record against the promises.

**What broke.** Only the active's node was cut off from etcd. A dead passive was never rebuilt, and a drain of that very node never began.

**Cause.** Only the active writes a move into the record. It handed over for want of etcd only once it had no acker left.

**Fix.** Each second, a node that lacks etcd looks for its actives that have a change to record. It asks their ackers' nodes to try etcd.
After five looks in a row at which one of those could, the active hands over, as it does before its node stops. That is an ordinary switchover, so the rules of failover are unchanged.

**Not chosen.** Handing over whenever a write is stuck. While etcd is down for all, passives would keep claiming, and actives would move when it came back.

**Cost.** One switchover, some 5 s after the change was due. An operator's `database move` that meets such an active can fail, and works when it is repeated.

**Tests.** `test_beside_cuts.ActiveWithoutEtcd`.
