# What no design keeps

Each row of "Mail can be lost" in [promises.md](../docs/reference/promises.md), and the last case of [read-errors.md](read-errors.md): what was tried, and why the rest has no fix.

**The argument** is always the same. Take two runs that leave the same bytes on every disk and in etcd, and no process running that saw them differ.
No program can act differently in the two. So if a promise demands an answer in one, that answer is given in the other.

## Both disks forget a commit

In run A the third node and etcd are down, a message is confirmed, both disks drop every write since it came, and both nodes crash. In run B no message came before the crash.

*Keeping it.* Mail must flow with one node and etcd down, and needs no archive. So the 250 in A is due, and rests on those two disks alone. Reading back first does not help, since a cache answers until it
loses its power. Afterwards A and B are equal, and no function of B's bytes yields the message.

*Telling.* A database must come back after a power cut, so it goes on in B, and thus in A. Only a third witness could part them, and none was up.

*What this does not show.* With a third party up, the loss [is seen](bugs/two-forgetful-disks-went-on-in-silence.md).

*A third node that returns while etcd is down* cannot become an acker again, and is such a party only while it runs. Say that it is down again when the other two restart.
To them and to etcd that equals a run in which it never returned, and there one dead node must not stop the mail.

| option | what it gives |
|---|---|
| Trace the loss: notes from every copy, the commit position when an acker is dropped, pages beyond the log | Built ([1](bugs/active-without-etcd-hid-a-rollback.md), [2](bugs/dropped-acker-was-passed-over.md), [3](bugs/pages-beyond-the-log-were-overwritten.md)). The database waits if there is any trace |
| Skip UIDs whenever no copy vouches | [Built](bugs/forgotten-uids-were-given-out-again.md). It is right in both runs |
| Note each commit in etcd before its 250, while a node is away | An alarm, but not the mail, and only while etcd is up. Every delivery would wait for etcd, and fill it |
| Put the mail itself in etcd or the archive first, or refuse it with two copies | The mail, but none flows with a node and that service down |

## The other rows

| row | tried | why no more is possible |
|---|---|---|
| etcd goes back unseen | Three ways to notice: [a-restored-coordinator.md](a-restored-coordinator.md) | Two old copies and etcd are in a state that they really had, and a failover was promised in it |
| Every copy loses a page after reading it back | Repair from memory, peers, moved copies, the ring, segments and the archive | No bytes are left. With every node sound, the log must go some time, or a disk of any size fills. Each further read-back only moves the moment after which the disks may lose it. The loss is seen, and an archive keeps the page |
| `log` is truncated, and the nodes crash | [A second name, a look at each commit, and a checkpoint from memory](bugs/harmed-logs-ended-with-a-crash.md) | The crash may follow at once, before any look. No design outlasts the truncation of all its files. But **that is no proof for `log` alone**: a second log file keeps the mail. [Each log now has one](a-second-log-file.md) |
| A clone at the same addresses, with the same etcd | Instances, folder ids and admission: [who-is-speaking.md](who-is-speaking.md) | It has every secret and every byte of the original, which is silent. That is a reboot, after which the cluster must serve. Each such start skips UIDs further than the last that etcd knows of |
| Bytes are spoiled before their checksum | Pages and records have checksums from their making, and links have MACs | LMTP and IMAP carry no checksum. The run equals one in which the client sent those bytes |
| Bytes are forged with the `storage_secret` | The tag shuts out all who lack it | The forger can write just what a node would have |

## Read errors that last, and a disk that went back

In run A a commit is on two disks. After a power cut one cannot read the block that holds it, and the other has forgotten it without a trace. In run B there was no such commit, and the cut has
left the block at the log's end unreadable, as a torn write may. B has one bad disk, which we promise to survive without an operator. While the block stays unreadable the two runs are equal, so A goes on too.

It differs from the first case in that the block may be readable later. We read for 20 s, and wait for good if the other disk shows any sign of being old. A longer time only moves the line, and delays B as much.
Waiting without end would keep A's mail only if the block returned, and would stop B for certain.

We have since chosen that wait: [passing-read-errors-cost-the-last-mail.md](bugs/passing-read-errors-cost-the-last-mail.md).
