# Mail for a database that is out

**Problem.** With two of eight nodes dead, 4 of 48 databases wait, as they must. But the other 44 got 6% of their mail, in
`candor-bench cliff waiting-databases`. A mail server has about 20 connections. Each delivery for a waiting database held one for its
10 s, and nothing remembered what it had found, so soon all 20 were held.

**Options.** All but the last were rejected on paper.

- *A shorter time for every call.* A failover on a busy machine would then show as errors.
- *Let one real call through as a probe, and refuse the others.* Each waiting database then holds one connection for good: 80% is left with four, and nothing with twenty.
- *Refuse after any call has run out of time.* One mailbox that waits for a repair would shut its whole database.
- *A probe of the node's own* (`router::outage`). A call that has waited 0.5 s starts it, and any answer of an active ends it.

**Chosen: the last.** After 10 s without an answer, clients are refused at once. They would have had the same answer 10 s later.
A mail server is refused after 3 s if at most one copy is in reach, since no failover can help then, and its look-ups that wait are ended too.
A change that has been sent keeps its time, or it would be left in doubt. A new epoch, or a copy that comes within reach, makes clients wait again, so the first
delivery after a cure is not refused. The node's own calls always wait.

**Measured.** The sound databases then got 92% of the control's mail, where the aim is 90%. In the first 4 s they got 14%. A second run, on a far busier machine, gave 144%.

## Several databases at once

On a quiet machine the same benchmark gave 73%. Each of six nodes had to find each of four databases out by a wait of its own, with three connections to do it: two rounds of 3 s.
Now a mail server's wait for a database that lacks copies also starts the probes of up to 64 others that do, so a node waits once.
Three runs on a quiet machine then gave 96, 97 and 102%, and still only 1 to 7% in the first 4 s.

*Not built:* probing as soon as the links fail, or counting the 3 s from then. That would mend the benchmark's first 4 s, since its nodes die long before. But real mail does not pause for a death,
and a node that nobody has asked would refuse the first delivery after a cure.

## A database that reads but cannot commit

Without a third disk or etcd, the active answers the probe, and puts changes off. Each delivery tried again for 8 s. The active knows best, so after 3 s of that it refuses new deliveries itself.
A link that comes up, or an etcd that is back, makes them wait again. Ten deliveries in a row took 82 s before.

**What is left.** For the first 3 s all connections can still be held, and a delivery that began in that time keeps its 10 s.
