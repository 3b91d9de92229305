# A diverged copy outlasted the search's patience

**Found by** the simulator: `forced`, seed 28,103,401, "hang: not healthy under load". Two pages had rotted on every disk, and one copy had diverged. Mail flowed on the other two.

**Cause.** A diverged copy gets a minute to supply the pages that the active lacks ([why](diverged-copy-stayed-for-a-lost-page.md)). Each failover starts that minute again. The search allows 30 s. With 100 s, as an experiment, the copy is set aside 65 s after the faults end, and every check passes.

**Found again** with seed 43,000,749, after a page had rotted on every disk. It was first read as a copy that is never replaced.

**The product is unchanged.** A shorter time would set aside sooner what may be a page's last copy, and
`a_diverged_copy_is_replaced_though_the_active_has_lost_a_page_for_good` demands that it stays for 50 s. No product could pass both that and the search's 30 s.

**Fix** (`checks/sim`, `Cluster::expect_healthy`). The limit stays at 30 s. Its clock stops, for 60 s at most, only while the active has an acker, knows of a
diverged copy, and lacks a page that the simulator itself made rot on every disk. All later checks still run. A limit of 100 s for all was rejected: it would hide every other slow recovery.

**Later** repair learnt to read `set-aside/`, so that an early move there loses nothing. The minute became 5 s, and the simulator's clock no longer stops.
Ending the wait at the copy's final "no" was not chosen: a copy that is behind the wanted version never gives one.

**Cost.** A page that the copy cannot read for those 5 s comes later, from its files.

**Tests.** `a_diverged_copy_is_replaced_within_30_s_though_no_copy_has_a_page`, `a_page_that_rotted_everywhere_keeps_no_diverged_copy_past_the_ending`,
`a_page_that_a_diverged_copy_could_not_read_in_time_comes_from_its_files_later`.
