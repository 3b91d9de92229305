# A forcing kept a tail that a failover had left out

**Found by** the tester of recorded load.

**What broke.** An active is cut off with deliveries in its log. The other two go on, and are lost, and the first is forced on. `put-back` then called saved mail deleted, and exited with 0. A restore let a replaced password in. `user restore` refused a moment that the archive had whole.

**Cause.** All three assumed that within one timeline one log is the beginning of the other, so that the lower of two positions or counters is where they part. Here they part earlier, where the failover's epoch begins.

**Fix.** The archive's lineages compare where each epoch began. `put-back` asks whether both logs go on beyond their common end within one timeline. If so it does without the folders' records, so that mail is undecided unless later mail shows that both had it. A timeline that is marked as complete beyond a moment is whole for that moment, wherever the next one begins.

The first version of this fix also stopped `put-back` from naming the copy's expunges, moves and deleted folders, as the tester of these fixes found. For those lines it now goes by the records, which can only name too much.

**Cost.** Lost mail of a folder that was renamed since goes to a folder of the old name. After such a forcing the operator must choose `--with-undecided` or `--without-undecided`. Each request of `put-back` asks two more questions.

**Tests.** `test_forced_forks`, whose tests fail without the fixes, and `a_forcing_forks_a_timeline_only_if_it_keeps_a_tail_that_the_other_log_lacks`.
