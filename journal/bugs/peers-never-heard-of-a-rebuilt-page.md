# Peers never heard of a rebuilt page

**What broke.** All three disks lost the same writes. The active found that at its start, before any reader, and rebuilt each page from its own log.
It asked no peer, so the passives kept their bad pages until their read-back or scrubber came to them.

**Found by** `bodies_and_chains_of_index_changes_that_all_three_lost_come_back_from_the_log`. Until then a reader had always met the damage first, and a reader's page is asked of the peers.

**Fix** (`repair/fetcher/peers.rs`). A copy that rebuilds a page asks its peers for it too, once in 10 s at most. A peer that finds it bad starts a sweep.

**Wrong guess.** That [`Repairing`](repairs-held-up-other-reads.md) had let the log go first. The simulation's reader never gets that answer.
