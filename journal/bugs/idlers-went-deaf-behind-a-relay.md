# Idlers went deaf behind a relay

**Found by** the tester of recorded load. A node reached neither etcd nor a database's copies, only another node. After a switchover its clients in IDLE heard nothing more, while it answered every other request.

**Cause.** The old active dropped its interests without a word. News of the epoch went only over direct links.

**Fix.** An active that stops serving tells each holder of an interest, the way that the interest came. A relay that hears of a new epoch does the same, since a deposed active may not know.

The test of that showed a second bug. The far node relayed every call, of any client, to the active that etcd had last named to it, even if that one was deposed and silent.
Now a relay tells the epoch to a node that asks for another active than its own, and a route prefers such news to an older record.

No list of cases can be known to be whole, so a session that has heard nothing for two minutes now reads anyway, in turn with the others.

| option for that | why not |
|---|---|
| Number the hints on each link | It finds a lost frame, which links already do. It does not find interests that were dropped in silence |
| One question for each node and database | A node has about eight idlers in each database, so it saves only that factor, and needs a new message |

**Cost.** The promise of no calls at rest is gone. By calculation, a node with 20,000 silent idlers makes 170 reads a second, a tenth of its IMAP commands. That was not measured.

**Test.** `test_idle.BehindARelay`, and `a_session_that_hears_nothing_reads_again_in_the_end`.
