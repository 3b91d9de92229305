# A diverged copy outlasted the search's patience

**Found by** the simulator: `forced`, seed 28,103,401, "hang: not healthy under load". Two pages had rotted on every disk, and one copy had diverged. Mail flowed on the other two.

**Cause.** A diverged copy gets a minute to supply the pages that the active lacks ([why](diverged-copy-stayed-for-a-lost-page.md)). Each failover starts that minute again. The search allows 30 s. With 100 s, as an experiment, the copy is set aside 65 s after the faults end, and every check passes.

**Found again** with seed 43,000,749, after a page had rotted on every disk. It was first read as a copy that is never replaced.

**The product is unchanged.** A shorter time would set aside sooner what may be a page's last copy, and
`a_diverged_copy_is_replaced_though_the_active_has_lost_a_page_for_good` demands that it stays for 50 s. No product could pass both that and the search's 30 s.

**Fix** (`checks/sim`, `Cluster::expect_healthy`). The limit stays at 30 s. Its clock stops, for 60 s at most, only while the active has an acker, knows of a
diverged copy, and lacks a page that the simulator itself made rot on every disk. All later checks still run. A limit of 100 s for all was rejected: it would hide every other slow recovery.

**Tests.** `the_ending_waits_while_a_diverged_copy_is_asked_for_a_page_that_rotted_everywhere` fails without the fix.
`the_ending_excuses_no_other_wait_for_a_diverged_copy` shows that the limit holds otherwise.
`a_diverged_copy_is_replaced_within_30_s_though_no_copy_has_a_page` is still expected to fail.
