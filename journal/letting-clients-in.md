# Letting new clients in

**Problem.** After a kill at 1.5 times a server's share, some opens waited 9 s while saves stayed quick. After a site's loss their p99 was up to 1.7 s.
An open needs a new connection whenever its user's other sessions are busy, and a save does not.

**Cause.** We read each node's accept queue once a second, in `fleet --nodes 4 --rate 2655` on a crowded machine. After the kill, the node that took the dead one's clients had
1,099, 2,355, 2,800 and in the end 4,040 connections waiting. Another's queue of 4,052 drained at 280 a second, for 14 s after all load had stopped, and the longest open took 27 s.
The [pace](one-scheduler.md) fell whenever over one tick in nine was 3 ms late, whatever had made it late. Its floor of 200 a second is under the mix's 370 logins, or 740 on such an heir.
So it cured nothing, and made a queue where the scheduler can neither see nor refuse anybody.

| option | outcome |
|---|---|
| A floor of 800 | It only moves the cliff, and floods a node that can bear 500 |
| A floor that follows the processor time in use | The same constant in another unit. Rejected on paper |
| Twice the recent rate of arrivals | A standing crowd would raise it without end. Rejected on paper |
| Pace only the growth in open connections | An heir's new sessions stay, and would still come at 200 a second. Rejected on paper |
| **The clients that are in earn places for new ones** | Built (`scheduler::pace`) |

Beyond the pace, an operation of a session over 2 s old earns half a place, and a departure three quarters of one. So new clients give way only while they are a large part of the work.
A crowd's own first commands earn nothing.

**A second cause.** When a process with threads passes 256, 512, 1,024 ... open files, the kernel doubles their table and waits for its readers. A loop of `dup` stood still for 19 to 43 ms at each step.
A node met that in `accept`, on the thread that hears all sessions, just when a crowd came. It now grows the table before its first thread starts. So does the benchmark's driver.

**Both together,** on a quiet machine, at 1.5 times the share, with 9 s windows. Before is fb407777. What each gains alone was not measured.

| a kill | build | deepest queue seen | longest wait, ms | p99 to save | to open |
|---|---|--:|--:|--:|--:|
| Six nodes with four cores each | before | 513, 301 | 438, 584 | 59, 36 | 34, 20 |
| | after | 3, 1 | 234, 155 | 34, 34 | 16, 18 |
| Eight nodes on shared cores | before | 871 | 800 | 62 | 41 |
| | after | 2 | 244 | 52 | 34 |

The queue was sampled every 3 s. That machine never showed the 9 s, since its nodes were late less often. On the crowded one, with the first fix alone, the heir's queue still reached 2,300 and the longest wait 17 s.
Saves then waited as long as opens, and the driver itself was 1.8 s late, so that run was plain overload.

A site's loss, with six nodes at their share, once: all was served after 2.6 s. From 3 s on the p99 was 30 ms to save and 16 to open, and 50 and 26 as the site returned.
