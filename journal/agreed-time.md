# A time that two nodes agree on

**Problem.** One wrong wall clock [gave up redirects, and doubled vacation responses](bugs/wrong-clock-gave-up-a-redirect.md). Nodes already compared clocks, but only with an archive, and only those that shared a database.

**Choice.** Every node asks the next four nodes that are up for their time, every 2 s, and carries the readings forward on its monotonic clock. The time is that on which the most clocks agree, if two do.

| precision | clocks agree within | an answer counts if it takes under | for |
|---|---|---|---|
| fine | 300 ms | 200 ms | dating the log |
| coarse | 2 minutes | 2 s | Sieve's periods, and seeding UIDVALIDITY and timelines |

The first idea was to use the fine time for everything. But a site without NTP, or a node too busy to answer in 200 ms, would then never send a redirect.
Dating by the active's clock alone was tried before, and only moved the fault.

**Without agreement** a redirect waits in the outbox, and a vacation response is left to the sender's next message. Seeds fall back on the node's own clock, since nothing can wait for them.

**Left.** Two clocks that are wrong alike outvote a third. `Received` and a message's INTERNALDATE still show the clock of the node that took it.

**Cost.** Four small questions a node every 2 s.
