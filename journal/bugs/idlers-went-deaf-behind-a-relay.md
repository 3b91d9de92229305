# Idlers went deaf behind a relay

**Found by** the tester of recorded load. A node reached neither etcd nor a database's copies, only another node. After a switchover its clients in IDLE heard nothing more, while it answered every other request.

**Cause.** The old active dropped its interests without a word. News of the epoch went only over direct links.

**Fix.** An active that stops serving tells each holder of an interest, the way that the interest came. A relay passes a new epoch on to the nodes whose interests it has carried, since a deposed active may not know.
A first version had the relay send only a doubt. The far node then asked the deposed active again and again, which the second test caught.

No list of cases can be known to be whole, so a session that has heard nothing for two minutes now reads anyway, in turn with the others.

| option for that | why not |
|---|---|
| Number the hints on each link | It finds a lost frame, which links already do. It does not find interests that were dropped in silence |
| One question for each node and database | A node has about eight idlers in each database, so it saves only that factor, and needs a new message |

**Cost.** The promise of no calls at rest is gone. By calculation, a node with 20,000 silent idlers makes 170 reads a second, a tenth of its IMAP commands. That was not measured.

**Test.** `test_idle.BehindARelay`, and `a_session_that_hears_nothing_reads_again_in_the_end`.
