# The failover rule

**Problem.** A commit is on the active and one passive. If one of those two comes back with an old
disk and the other is dead, the survivor and the third copy are a majority that has never heard of
it. Raft and Paxos assume that a disk keeps what it synced, and ours do not.

**Options**, searched exhaustively by a model of the protocol (3 epochs, 2 writes, 2 restarts, any
one disk at a time rolled back):

| who must answer before a copy activates | result |
|---|---|
| any two of three | loses mail, found after 482,055 states |
| any two whose disks are not empty | loses mail, 467,246 |
| any two, one of them trusted | loses mail, 482,055 |
| the chosen rule, but with the epoch read from the local disk | loses mail, 510,016 |
| the chosen rule, but a leaving acker counts until the coordinator answers | loses mail, 1,643 |
| **for each acker: a trusted one of {old active, acker}, or both** | safe in 16,155,515 states |

"Trusted" means that the process has caught up with an active since it started, so its memory vouches
for its log. The price: after a restart of everything, all of the old active and its ackers must be
back, where a majority would do for Raft. `failover/rule.rs` is the rule; the cluster simulation fails
when restarted disks are trusted.

## What the model left open

- **A canvass comes before the claim.** Copies without a leader exchange their standings, and one
  raises the epoch only if the rule would be met. Otherwise a copy that is cut off from the active
  alone would depose it, and a waiting database would raise its epoch for ever.
- **Two copies always answer**, even where one trusted acker meets the rule. A second is needed to
  publish anyway, and with it a restored coordinator cannot lose mail unless a disk lies too.
- **Stricter than planned on lost records.** The plan was that a copy stops being trusted when it
  cannot produce a record. Instead, no candidate may activate below any copy's unbroken log. If it
  cannot fetch that far it gives up, and the copy that has applied those records takes over.
- **Holes.** Each epoch has one writer, so (epoch, position) names a record, and copies describe their
  logs as runs of one epoch. The best log is the furthest that the runs reach together. Silence never
  counts as "I lack it"; only an answer does.
- **A restored coordinator.** A new acker counts only once it has synced a record that carries the
  assignment's version. A copy that has seen a higher version than the coordinator's marks the record
  as doubted, and then all copies must answer. An active that can prove that it still is one puts its record back.
- **Reads** wait for an acker to echo a probe that was sent after the read arrived. No clock is
  trusted. A passive that passes a read on can vouch instead: `lease-or-round-trip.md`.
- **A switchover is a failover** that the active asks for. It serves until it is fenced, so a
  coordinator that is down cannot leave the database without an active.

## What went wrong

- **An empty epoch outranked saved mail.** A copy opens epoch 2 and dies; the coordinator is restored;
  the copy that had promised epoch 2 restarts and forgets; the old active saves mail in epoch 1. When
  the first copy returned, its epoch 2 was the "best" log, and the mail was cut. No disk had lied.
  8,000 simulated runs with 9,810 restores missed it; a review by hand found it. Now an unpublished
  epoch with only its opening record ranks as the log under it (`failover/chain.rs`).
- **A forgotten opener cut saved mail**, and **a reused epoch left a copy out**. A second model, of the
  protocol as built, found both (`model.md`). Until it is published, an active now cuts no log that
  outranks its own.
- **Two ways to stay stuck with two good copies**, from the same review: a hung active only ever asked
  its first passive to take over, and an active cut off from the coordinator kept a database whose only
  acker had died. It now asks its passives in turn, in both cases.
- The simulation found seven faults of liveness, mostly on idle databases, where no later message
  repairs a lost one. It also found one that lost a page on all three copies: a page that was ahead
  of a log with a hole counted as damaged, and its changes were dropped for lack of room.

Exactly once is a layer above: each change leaves a receipt in its own transaction, and the client's
node retries under the same id. See `mail-on-pages.md`.
