# A rehearsal on 48 servers

**The fleet started in seconds, and failed the loss of a site.** The databases were back in 3 s, but most clients were not served from then on, even after the site had returned. [The causes](the-collapse-after-a-sites-loss.md) were found later, and [the driver had faults too](the-full-size.md#what-changed-in-the-driver).

**The questions,** written down before the run. One machine cannot answer them, since [nine nodes and their driver do not fit on 32 cores](losing-a-site.md#where-the-time-goes).

1. A start of many nodes [collapses when they are starved](a-starts-traffic.md#a-starved-start-collapses). Does it when each has a machine?
2. With a kernel and a disk for each server, how long does the loss of one of three sites stop the mail at the full rate, and what is the p99 afterwards?

**The size.** 48 servers are the most that have started on one machine, and there only slowly. They cost a third of the 150, whose run should not be spent on finding a fault of the script or of the start.

## The run

It was made once, on d465c0d73, by [the recipe](losing-a-site.md#the-run-on-many-machines): 48 servers and 24 drivers' machines of 4 virtual cores, and three members of etcd. It took 69 core-hours.
No distance was added between the sites. The network runs through tunnels that use the servers' cores, and the machines' speeds differ.

| step | outcome |
|---|---|
| The first start | All 768 databases were online, with healthy copies, within about 2 s of the processes' start |
| Making accounts, filling inboxes and logging in idlers | The 215 s that were allowed were too few. 40 drivers began 10 to 97 s late, and 8 never did, since an idler could not log in. So the time before the loss had only part of the load |
| The loss, at 60 s | 766 databases were online by 62.9 s, and all by 64.1 s |
| Afterwards | About 16,000 operations a second succeeded, of the 71,000 that 40 drivers were to offer |

| window | typical, ms to save / open | slowest 1% | the machines' round trip: typical, slowest 1% | their sync |
|---|--:|--:|--:|--:|
| Before the loss, 22,500 operations a second on average | 39 / 20 | 260 / 210 | 3.8, 55 | 0.7, 8 |
| The first 3 s, for the other sites' clients | 340 / 450 | 4,600 / 82,000 | | |
| While the site was away, for those | 310 / 400 | 5,900 / 96,000 | 5.3, 66 | 0.6, 11 |
| After its return | 380 / 310 | 2,500 / 110,000 | 8.1, 66 | 0.8, 13 |

336,344 operations had no success in two minutes, and there were 18 million retries. 51 million messages were read back.
**The run does not show that nothing was lost or wrong.** A driver counts all failures together, and keeps only its first five. Those 200 were all time-outs.

| the median server, of 4 cores | before the loss | a survivor, 40 to 85 s after it |
|---|--:|--:|
| Cores computing in Candor, and in its calls to the kernel | 0.85, 0.45 | 1.32, 0.48 |
| Busy cores of the machine, with the tunnels | 2.7 | 3.1 |
| Idle, and stolen | 1.1, 0.2 | 0.5, 0.3 |
| Candor's threads that waited for a core | 3.0 | 5.5 |
| MB a second written, and sent | 41, 85 | 20, 52 |

## What it shows

- **The survivors had little to spare, and then did half as much work with more processor time.** By arithmetic, 1.5 times the load needed 4.1 of their 4 cores. But a node that is past its capacity should still serve nine tenths of that, and should recover.
- Nearly all of the first failures were of IMAP, most of them logins. The guess is that handshakes, logins and retries fed each other, perhaps against the limit of 20,000 open files. No profile was taken.
- **Sites were taken for far that were not.** After the loss, 1,234 switchovers gave that reason. In the whole run, 594 named a suspect's ping or lost packets. The distance between sites seems to follow their load.
- Before any fault, the filling of the inboxes alone brought some 270 new epochs.

## Before the run on 150

1. Let the driver count wrong answers, lost mail and time-outs apart, and never give up for an idler. Allow 400 s for its preparation.
2. Reproduce the collapse on one machine. `fleet --faults site` on two cores a node also never drained its backlog.
3. Keep a crowded site from passing for a far one.
4. Give these servers 8 cores, since their tunnels take 1.4.
