# A node's two writers of commit notes made each other lose a swap

**Found by** a search for chance failures. `test_slow_etcd` took over 3 s in 3 of 77 runs.

**What broke.** With a node dead among three, a reply waits for a note in etcd. Every 3 s one such reply took a further round trip.

**Cause.** The periodic note and the replies' notes have the same key, and each had a writer of its own. The later swap lost, and was sent again.

**Fix.** The periodic note joins the replies' batch, so the key has one writer.

**Cost.** A reply can wait for a periodic note that is on its way, as it can for another reply's.

**Test.** `test_the_periodic_note_makes_no_other_lose_its_swap` counts the lost swaps in etcd's log.
