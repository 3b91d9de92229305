# Forced activation

**Problem.** A database that rightly waited had no way on, and a copy whose committed log differed from the active's
logged that and stayed out for good. Giving up commits breaks five things that assumed a log only grows: positions
noted in etcd, `known_commit` in roots and rings, page versions, UIDs and MODSEQs, and the missing copy's return.

**Options for marking the break.**

| | Cost | Crash half way |
|---|---|---|
| Rewrite each folder's UIDVALIDITY | 12,500 accounts, so at least as many page writes, and no mail until done | Needs a resumable job |
| A counter in etcd and in a shared page | One write each, and one more page that every call needs | The two can disagree, and a restored etcd forgets its half |
| **A jump in the epoch** | Nothing is written but the record that opens the epoch | It is there or it is not |

**Choice.** A forced epoch is the time, plus 2^22 as often as it takes to pass the last epoch by that much. Any step that large starts a *timeline*, named by its first
epoch. Logs, maps and seeds already list their epochs, so every copy knows its timeline with no new field.

- Commit positions count only within a timeline. The new log outranks the old by the ordinary rule.
- A page version has its epoch, and no epoch is used again, so no version names two contents.
- An older account's UIDVALIDITYs count up from the timeline's name. Those of the first timeline start from the time,
  so the new ones are higher, unless a clock was 48 days wrong or an account has made 4 million folders. Even then a
  clash needs the same folder name to meet the very same number.
- The clock covers one forced activation that etcd and all answering copies have forgotten, [but not two](bugs/earlier-forcing-outranked-a-later-one.md).
- The 32-bit epoch leaves room for 250 to 500 forced activations of one database.

The order is held in memory for 15 s, and is void once any epoch is published. My first design stored it in etcd, so
that it would finish by itself. A backup taken at that moment would have ordered a second loss that nobody was shown.
Now a crash before the opening record leaves the database waiting. If the missing node returns after such a crash,
nothing is lost, but UIDVALIDITY changes all the same.

**Evidence.** I wanted one mechanism, a rename. But the copies that go on are the only sources, so they cannot be moved,
and copying 200 GB needs room that they may not have. They save their log, and just the pages from beyond the cut.

**Wrong guesses.**
- That comparing committed positions finds the returning copy. It does not know that its last record was committed, so
  that record, an acknowledged message, would have been cut as a mere tail. Any log beyond the fork now counts.
- That a diverged copy could supply pages while it waits. It reads none until the fate of its tail is settled, so it
  now drops that tail from memory when the leader lacks pages.
- That the hash chain shows a divergence within one epoch. If the copy's end is no record boundary at the leader, the
  leader takes that for a hole in its own log, and seeded over the evidence. A copy now compares a seed's map with its own.
- A timeout after which it is set aside anyway. Time is no reason to give up the last source of a page (I9).

**Checks.** `--example forced` is the cluster simulation with a hasty operator. Each timeline's clients are judged
together with the calls that were answered before the first commit beyond its fork, and the fork may lie no earlier than
was shown. Its disks lie as in any other run. The exhaustive model has no forced activation.
