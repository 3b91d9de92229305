# A diverged copy outlasted the search's patience

**Found by** the simulator: `forced`, seed 28,103,401, "hang: not healthy under load". Two pages had rotted on every disk, and one copy had diverged. Mail flowed on the other two.

**Cause.** A diverged copy gets a minute to supply the pages that the active lacks ([why](diverged-copy-stayed-for-a-lost-page.md)). Each failover starts that minute again. The search allows 30 s. With 100 s, as an experiment, the copy is set aside 65 s after the faults end, and every check passes.

**Open.** No fix was tried: a shorter time would set aside sooner what may be a page's last copy. The search keeps its limit, so this seed fails.

**Test.** `a_diverged_copy_is_replaced_within_30_s_though_no_copy_has_a_page`, expected to fail.
