# Which etcd server to use

**Problem.** The client took whichever URL answered. A member that had been replaced wrongly was a cluster of its own, and nodes
filled it and used both. Within one URL only the first address of a name was tried, unless it refused. Both were shown with real processes.

**Options.**

| option | why not, or why |
|---|---|
| Check the cluster id in each answer | Too late: the write has been made. |
| Store the cluster id in the data folder | A restore from a snapshot may change the id, and a new disk has none. |
| Demand a strict majority of all addresses | `localhost` has two addresses, of which one answers. Two URLs with one dead would stop too. |
| **Identify each TCP connection before use, and take the cluster with the most distinct members** | Chosen. The table is in `etcd/vote.rs`. |

tonic reconnects a channel by itself, so an identified channel could lead to a new server at the old address. Each channel now gets
one socket, and a call that finds it closed is repeated once on a new one. With a single address there is no vote and no extra round trip.

Names: `candor-dial` starts the next address while the first is still silent, and remembers the winner. LDAP races the whole
connect, TLS and bind, since a hung server still accepts connections.

**Compaction** was refused by roles, and logged at `debug`. Compacting without seeing the other keys was rejected, since it drops other users'
history. A standing warning in the status was rejected too, since the operator may compact. So the log says it once, and the status once etcd has 1 GiB.
The 1 GiB warning has no test.

**What remains.** A node that starts while only a stray answers uses that one if Candor has already filled it: see [the bug](bugs/nodes-started-on-a-stray-etcd.md).

No speed was measured. Tests: `tests/test_etcd_endpoints.py`.
