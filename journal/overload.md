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

**Chosen: the last** (`router/src/admission`). It does nothing until 128 operations are under way on the node. Then each
active's node has a window for changes and one for queries, which aim at 80 and 30 ms. Databases share a window, and accounts
a database's part, so that each leaves room for a newcomer. An account's fifth operation waits behind all modest ones.

A long queue serves its newest first, so the verdict need not be hasty. It is overload once the queue has stood for 300 ms
without shrinking, unless a database has just failed over or the rate of answers has halved. From then on an
operation that finds no room within 20 ms is refused. `candor_operations_refused_total` counts them by cause.

**Wrong guesses.**

- That a slow peer could be told by shrinking the window until only its own delay was left. In the tests' model a peer
  200 ms away then lost most of its rate for 6 s, and clients timed out who would have been served with no admission at all.
  Now a fall in the rate of answers raises the target at once.
- That each window could learn such a delay alone. Windows that shared a processor took each other's queues for slowness,
  and raised their targets in turn, to 480 ms.
- That each database could reach its own verdict. Some took 6 s, and served their oldest meanwhile.
- That the newest should always go first. The oldest of a 3 s pause then waited for the whole backlog, and timed out.
