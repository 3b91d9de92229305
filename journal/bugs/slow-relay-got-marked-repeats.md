# A slow relay got marked repeats

**Found by** reading. A relay that took over 10 s got a redirect again from a delivery beside the first. One that took over 30 s got it again from the outbox.

**Cause.** A note that had not ended did not say whether its sender lived, and a first try hung up after 30 s.

**Fix.** A sender renews a second note every 3 s, which lasts 15 s. Whoever finds it leaves the letter to the outbox, which waits too. After 30 s a first try goes on without its delivery.

**Cost.** One commit every 3 s for each slow sending. After a crash, the repeat comes up to 15 s later. Beyond 16 late first tries on a node, or if those notes cannot be saved, there is still a marked repeat.

**Test.** `test_a_slow_relay_gets_each_letter_once_from_deliveries_side_by_side`.
