# A late swap passed for a sign of life

**Found by** giving the model `deposed_active` swaps that get no answer, and then in the simulator. It was not tried on the real programs.

A proxy held one of the active's swaps back. The database changed its active while one passive was cut off, and took mail. Then the new active died, the old one's disk was emptied, and etcd went back unseen.
The swap landed in it. The stale passive failed over with the emptied copy, without the later mail.

**Cause.** A passive took any write of its active, seen on an unbroken watch, as proof that two copies were still in that epoch. But a write can be much older than its landing.

**Fix.** It counts only while the passive still follows that active (`Context::take_watched`).

**Cost.** If an active's only write since a break shows after its death, and the other copy is new, the failover waits for the third copy or for `coordinator vouch`.

**A needless wait beside it.** The write that first named a passive's folder did not count for that passive, which went by the record that it had last read. The simulator showed that once its watch was as prompt as a real one.
It now goes by the record that the watch shows. The test is `it_waits_if_the_backup_is_from_before_a_passive_first_became_an_acker`.

**Tests.** `a_swap_that_lands_late_does_not_let_a_stale_copy_go_on_with_an_emptied_one`, and the model's `a_late_swap_is_no_sign_of_life`. Both also run without the rule, and lose the mail.
