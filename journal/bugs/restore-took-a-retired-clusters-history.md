# A restore took a retired cluster's history

**Found by** the tester of restores.

**What broke.** A restored cluster archived beside the one that it had replaced. The old nodes stayed on, and took no mail. When the new cluster was lost,
`candor restore` took the old history, exited with 0, and lacked all the new cluster's mail.

**Cause.** The older history won if it had changed pages for longer. But a database changes pages by itself: it packs tails, zeroes free pages and sweeps for expiry.

**Fix.** The log cannot tell mail from upkeep, so a restore never chooses between two histories that both have changes. Log that is marked and missing counts as a change.
Every command names the histories that it passes over.

**Cost.** `--history` is needed after a rehearsal that archived to production's place and changed something, and after a restore to an earlier time that then served.

**Test.** `test_the_operator_chooses_between_two_histories_that_both_have_changes`, `a_successor_whose_log_is_missing_is_not_taken_for_one_without_changes`.
