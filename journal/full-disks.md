# Full disks, and one account that fills them

**The problem.** Nothing looked at free space. Once three disks of 300 MiB were full, an expunge could not be logged,
so nothing could be deleted. One account could bring that about: 480 MB of open MULTIAPPENDs on a quota of 2 MiB, or
328 MiB of keywords on a quota of 1 MiB.

## The disk

| option | against it |
|---|---|
| Refuse below a fixed share of free space | Files never shrink, so deleting would not help. Rings and the backlog grow after the check |
| A ballast file, deleted in need | Another program takes the freed space first |
| Allocate each ring whole | 384 MiB a node for `candor dev`, and nothing for pages or maps |
| **A gauge of what the files will need, and a reserve beyond each file's end** | Up to 17 MiB a copy, more for a large one. Where `fallocate` cannot keep a file's size, only the margin is left |

`replica::space` has the table. The page file counts by the log, before its pages are written. A transaction learns how
far the file may grow, and adds the free pages inside it. On 160 MiB with a ring of 64, 82 MB of mail were taken, and
80 MB again after they were deleted.

A commit needs the active and one passive, so the database has the room of those two. An active hands over only if both
others have room. Until then it lives on its reserve, and no sender is refused.

Wrong guesses:
- Topping up the reserves four times a second was enough. The simulator sent a burst, filled the disks at once, and
  no checkpoint could end. Now a burst asks for a sample.
- Free pages would be reused. The allocator preferred a longer file to a broken-up body. On a tight disk it no longer does.
- The margin could be a hundredth of the disk. A shared disk of 252 GB with 1 GB free then refused a new cluster its
  first account. It is a hundredth of what the copies store.
- Checking each change by itself was enough: [bugs/overfilled-disks.md](bugs/overfilled-disks.md).
- A refusal with "try again" needs no receipt. In the middle of a long change it would have left the mailbox closed.

Rings count in full, so a disk that is too small for them [says so at once](bugs/small-disk-took-mail-and-then-none.md).

## The account

Charging everything to the quota would make `GETQUOTA` differ from the sum of the mail, and bounce mail for reasons that
its user cannot see. So each other thing has a bound of its own, which never bounces: the table in `mail::model::limits`.
The first 128 bytes of a message's keywords are charged with the message, so an account at its bound can still flag it.

Uploads were kept for an hour. Now that they count, a dead node's would block their account for as long. Noting each
upload's node would miss partitions and lost abandonments, so an upload has a lease of 30 seconds, which its sender renews.

A batch's spool holds structures too, and was weighed against the quota as if it were mail. Now a piece says how much mail
its change has so far.
