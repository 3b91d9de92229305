# What vouches for a record

**Problem.** Recovery scans past holes, through message bodies. A record was known by a checksum and the database's identity,
which followed from the cluster id, which every certificate shows. 150 crafted messages made each copy believe in a commit
far in the future, and the database never came back.

**The secret** is `storage_secret` in each config file. A disk or etcd can be lost, and `peer_secret` and certificates must be
free to change, so none of them could hold it. Each database's key follows from it, the cluster id and the database's number. An
archive can carry that key alone. Nodes compare a hash of the secret with their data folder, etcd and their peers.

| what vouches | ns for 200 B | for a page | for 128 KiB | against |
|---|---|---|---|---|
| XXH3, and a secret constant in each header | 12 | 391 | 3,199 | One leaked header, as in a bug report, lets anyone forge for good |
| Keyed BLAKE3 of everything | 277 | 8,396 | 23,305 | Cannot tell another database's page, or another format, from damage. A forged length makes the scan hash megabytes |
| **Keyed BLAKE3 of the header (the tag), and XXH3 seeded with it** | 138 | 548 | 3,315 | Who has seen a header can put another body under it, for that one place and version |

Each is the best of 200 rounds on a busy AMD EPYC. At one server's peak of 3,000 page writes a second the tag adds about a
millisecond a second. The envelope keeps its 44 bytes.

**What a sender can still do.** A forged envelope is `Foreign`, like a neighbour's stray write, and so `Foreign` must never decide
anything where a body can lie. It used to be reported at the log's end, and another format there stopped the node. Now a format
counts only under our tag. Formats 1 and 2 have none, and are named only when a copy has nothing of ours, and more than one stray root. A genuine record in
a body names a place in the past. A ring full of false headers costs one tag each: by that figure about a second for the 64 MiB
that a scan covers at most.

**Proof.** With a key that senders know (`NoSecret`), 8 of the first 45 seeds end without a healthy database. A small model of the
scan shows the same: `model.md`.

**Wrong guess.** A secret identity looked enough. But it lay in the clear in every page, so it was only as secret as the disks.
And "nothing of ours" looked enough to call a copy foreign, until the simulator dropped a forged root on a copy
that was still empty, in 5 of 1,500 seeds.
