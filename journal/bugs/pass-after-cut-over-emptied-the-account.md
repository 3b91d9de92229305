# A pass after the cut-over emptied the account

**Found by** a review. The old server had been cleared, the list still named a quiet account, and the report said `identical`.

**Cause.** `--final` left no mark, so the account still counted as a mirror.

**Fix.** A final pass that ends identical notes that in the account (`Step::CutOver`). Later passes add, but expunge, delete and
unsubscribe nothing, and fail if they kept mail. `--replace` first checks that the source has every message of the folder.
`--allow-deletions` lifts both (`cut_over::after_the_cut_over_a_pass_adds_but_takes_nothing_away_unless_it_may`,
`test_a_source_that_is_cleared_after_the_cut_over_takes_nothing_along`).

**Cost.** A new record in the account, a new step, and a flag. Accounts without the mark: [unmarked-cut-over-lost-mail.md](unmarked-cut-over-lost-mail.md).
