# One bad byte in an index forbade any restore

**Found by** a review of 509fc70.

**What broke.** Even `--accept-data-loss` restored nothing of that database. And a restore that lacked one page never got ready
under `candor dev`.

**Cause.** A damaged index ended the attempt, and older sets share it. `candor dev` waited for copies that could never be whole.

**Fix.** The set's packs are searched for that range's pages, and the digest proves the result. If it does not,
`--accept-data-loss` gives the range up. `candor dev` does not wait for pages that no source has.

**Tests.** `a_damaged_index_loses_no_page`, `an_index_that_is_lost_with_pages_costs_only_its_range_if_loss_is_accepted`,
`test_a_restore_that_lacks_a_page_is_served`.

**Cost.** Such a restore reads the packs twice.
