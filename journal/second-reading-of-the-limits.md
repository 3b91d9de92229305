# A second reading of the limits

Someone who wrote none of them read the arguments of the fault model and of [waits-that-must-stay.md](waits-that-must-stay.md), at 06a8bc69. Nothing was built, so each design here is a proposal.
The wording has since been corrected, and what is not shown is among the known issues.

"Holds" means that no design avoids it. "Trade" means that one does, at a stated price. "Not shown" means that a design avoids it and gives up no promise that I can see.

## Mail can be lost

| row | verdict | the design that avoids it, or what is wrong |
|---|---|---|
| Both disks forget a commit | **Holds only while the third node and etcd are both down** | With the third copy up, wait for its sync before the `250`: that keeps the mail. With etcd up, a note there makes the loss seen. Both were rejected for speed. **The row overstates:** a third node hears only in memory, so one power cut of all three nodes still makes the loss silent, with every party up. The bug's journal admits that under "Left", and the row does not. The named test has etcd up and deletes its notes by hand, so it is not the run of the argument |
| Every copy loses a page | Holds | |
| `log` and `twin` are both destroyed | Holds as written. **Incomplete** | Truncating `log` alone is enough where there is no twin: under 1 GiB free at its start, under 512 MiB later, after any error of it, or before it is filled. That rest is a trade against room, and belongs in the known issues |
| A clone at the same addresses | Holds if etcd was down for the later mail, as in its test | With etcd up, a note before each `250` would part the runs. The row lacks that condition |
| etcd and the only knowing disk go back | Holds | But its test shows something else: the order of three forcings, which is **not shown**. All clocks are right there, and the last forcing is the latest by them. Ordering timelines by time, in more bits, passes it |
| Two go on by `vouch`, and etcd goes back | Holds, given `vouch` and that a majority must go on | The best argued row. Say "or the archive does not answer in 5 s": that part is a trade |
| 509fc70 forced twice | Holds for this release | The bytes are already written |
| A fork from before 0.2.0 | **Not shown** | The two runs differ in their bytes, on two disks that are both up. A seed can compare the pages' contents, or copy every page that has no fingerprint |
| Spoiled before the checksum, or forged | Holds | |

## Answers that may surprise

| row | verdict | the design that avoids it, or what is wrong |
|---|---|---|
| A retry delivers twice | Holds | Dropping equal messages would lose one that was truly sent twice |
| A command runs after its client has left | Holds for the proxy. **Trade** for the rest | Probe the client before every change, as is done for those that overwrite. It costs a round trip |
| `restore --at` has a later confirmed change | Holds for the time between commit and reply. **Not shown** for long changes. **Out of date** | Count a long change from its last commit, as `user restore` does, or refuse times inside one. The named test now passes. The row lacks what is left: a stall that could not be written down |
| `restore --at` refuses a gap | Trade | Mail could wait for the archive. Promise 68 chooses otherwise, and a refusal is no wrong answer |
| A restored cluster redirects again | Holds for the archive's last seconds. **Not shown** for `--at` | The archive's later log has the note that it was sent. Compare with the latest state, as `restored_orders` now does, or hold the outbox until `confirm-accounts` |
| A removed node gets a link | Trade for the starting node. Holds for the running one, given promise 36 | The journal itself says that the other design was built, and passed the test |
| A copy with etcd's files writes to the archive | Holds | |
| A copy upgraded from 633bdd2 labels the archive | **Not shown** | That nothing names an owner is a reason to ask. Label no archive until `archive claim`. It costs one order in that upgrade |
| A UIDVALIDITY is lower after a restore or forcing | Holds for 509fc70's names, and for a forcing with no etcd and no archive. **Not shown** otherwise | "No record is left" is untrue of `--at`: the archive has the later state, and `restores/` can record what earlier restores showed. For a forcing, a migration can note its highest value in etcd, like a safeguard |
| A UIDVALIDITY above 4,278,190,079, or 4,096 names | Holds at 2³² − 1, and for endless names. Both numbers are choices | Keep a record for each name, against the quota. That also allows "last value plus one" |
| Two restores show one UIDVALIDITY | Holds, as a certainty | Random low bits would make it rare, where two restores in one second now always collide |
| Postfix bounces a ring | Holds | Only Postfix knows that alias |
| ManageSieve with a closed half | **Not shown** | Run the change if the scripts are as that session last knew them, as `StoreKnown` does for flags. That overwrites nothing later, and passes the test |
| A diverged copy waits a minute | **Not shown.** It has no such argument | It is a timer. Set the copy aside once it has said no for each page, or at once, since repair reads `set-aside/` |

The paragraphs below the tables are choices too, not impossibilities: FETCH as no snapshot, `\Recent`, the scrubber's limits, and the flush map's 64 MiB, which paging the map would keep.

## Waits that must stay

| section | verdict | the design that avoids it, or what is wrong |
|---|---|---|
| Half of the nodes | Holds that some half must wait. **Not shown** for the reported case | The bug was four nodes in three racks, losing the large rack. Give the tie to a side that is named in the membership, outside the largest rack, and change that only by a quorum, as the voters are changed. Then both halves cannot believe that they win, and no single rack's loss waits. The other half would always wait. The argument also does not treat three nodes, which the fault model's row includes |
| An interrupted forcing | Holds for the two forms in which the loss has changed. **A policy** for the third | Save the order with the loss that was shown, answer "pending", and finish it only if the loss is the same. An operator's change of mind would forbid any lasting order. The policy is sound, but is no proof |
| Votes that cannot be saved | **Not shown** | It shows that a vote must be saved, not that it needs new room. A node with copies can give up two blocks of their reserves, or write into a file that it has. It holds only for a node with no such file |
| A node that 633bdd2 stopped | Holds for a stop of the whole cluster, given one harmed disk | |
| A wrong record's placement | Holds | Run B needs etcd and three disks harmed, so it is outside the fault model. Run A needs a forged record, and is too. Waiting is right |
