# Saying "try again" early

**Problem.** Past capacity nothing was refused. Every client waited for seconds, until its 10 s ran out, by when the work
had often been done. `candor-bench overload` shows it. The queue has no one place: it is in the runtime when the
processor is short, and before the log when the disk is. And a failover or a slow peer makes the same queue, but must give no error.

**Options.**

- *The active refuses old jobs.* It sees only its own part of the queue, the body has crossed two links by then, and
  a refused retry may have been applied before. Rejected on paper.
- *A fixed number of operations.* No number suits both one core and eight, or both polls and deliveries.
- *The client's node measures whole operations, and lets in as many as keep them quick.* What it refuses has sent no call,
  so it has not happened and never will (I11). LMTP hears it at RCPT, and APPEND before its literal.

**Chosen: the last** (now part of [one scheduler](one-scheduler.md)). It does nothing until 128 operations are under way on the node. Then each
active's node has a window for changes and one for queries, which aim at 80 and 30 ms. Databases share a window, and accounts
a database's part, so that each leaves room for a newcomer. An account's fifth operation waits behind all modest ones.

A long queue serves its newest first, so the verdict need not be hasty. It is overload once the queue has stood for 300 ms
without shrinking, unless a database has just failed over or the rate of answers has halved. From then on an
operation that finds no room within 20 ms is refused. `candor_operations_refused_total` counts them by cause.

If the node's own timers run late as well, it is short of processor time, and refusing is itself a load. It then turns
most new connections away, gives up handshakes after 250 ms, and delays refusals by up to 1 s.

**Measured** with `candor-bench overload --seconds 6`, three nodes on one quiet machine and disk, before (631c177) and after,
three runs each. The load is five times that of 128 closed-loop clients, who get 9,100 to 10,500 answers a second.

| | good answers a second | deliveries among them | their p99, ms | a node's MiB |
|---|---|---|---|---|
| before | 11,200-12,800 | 2,860-3,360 | 2,387, 2,271, 3,568 | 1,096-1,120 |
| after | 23,100-31,100 | 1,620-1,900 | 256, 348, 374 | 811-842 |

The count flatters: cheap reads are let in more often, and **deliveries fall to about 60%** of the closed loop's.

**Where it falls short.** These are single runs, from before the last changes to windows and handshakes.

- With TLS and one core a node, good answers fell to 75% of the capacity, or 58% without the delay of refusals. New LMTP
  connections waited 5 s for their handshakes.
- With deliveries alone they fell to 84%, with a p99 of 792 ms. The target for changes was then 120 ms.
- A login, and the first command after it, need no pass. An operation's time includes its client's, so a crowd of slow
  clients narrows a window.

**Wrong guesses.**

- That a slow peer could be told by shrinking the window until only its own delay was left. In the tests' model a peer
  200 ms away then lost most of its rate for 6 s, and clients timed out who would have been served with no admission at all.
  Now a fall in the rate of answers raises the target at once.
- That each window could learn such a delay alone. Windows that shared a processor took each other's queues for slowness,
  and raised their targets in turn, to 480 ms.
- That each database could reach its own verdict. Some took 6 s, and served their oldest meanwhile.
- That the mean delay was enough. Cached reads opened the window while the others queued for the disk, for a p99 of 1 s.
  Now a very late operation outweighs a dozen quick ones.
- That the newest should always go first. The oldest of a 3 s pause then waited for the whole backlog, and timed out.
