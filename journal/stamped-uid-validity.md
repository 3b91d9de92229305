# UIDVALIDITY from a stamped counter

**Problem.** A new account's values began at the clock, and a later timeline's at its first epoch, which is near the clock. That raises
them only if the clocks agree. An account that a fast clock had added fell, and so did one that was undone after a deletion far ahead.
Four guesses in `next_inbox` chose between that rule and a second one for ids "beyond the clocks", by how near an id was to an epoch.

**What is needed.** A timeline must show other values than every earlier one, also those that were given up and left no record. All that
it knows of them is that their epochs were lower.

**Options.** These were reasoned, and only the last was built.

| Option | Fault |
|---|---|
| On a mismatch of the stamp, write counter + gap | Two restores of one state write the same value, for other mail. And a query can't write |
| Write max(epoch, counter + gap) | The same, for any counter that is ahead of the epoch |
| Add the whole difference of the epochs | From the first timeline, that is 1.8 billion. A migrated value overflows |
| Add an eighth of it | Each timeline has 524,288 values for an address, not 4 million |

**Chosen.** An account stores the timeline in which its values are shown as stored. A later one adds an eighth of the difference between
the epochs. The graveyard keeps its highest id less that lift, so an account that is added again starts above every timeline before. The
clock is read once in a database's life, so that a cluster that is made again does not repeat the old one's values. Any reading will do.
After a lost page it can only raise a floor.

`every_timeline_shows_higher_values_than_all_before_it_under_any_clocks` goes back to random points under clocks of 1970, 2023 and 2065.

**Cost.** A first forcing or restore adds about 225 million, where it added the account's age and 48 days.

**Accounts of level 1** have no stamp, and keep their rule. Stamping them at their next change was rejected: a restore to before that
change would then lower the values of every ordinary account. So one that a fast clock added still falls, to a different value.

**RENAME.** Promising only a different value would not have removed the record of freed names: a transfer can bring a value that another
folder has, so something must remember who left a name. So the stronger promise stays, and only the list of 128 departures went. Names
beyond the 4,096 that have keys share one floor. That floor also covers folders that 509fc70 deleted without a record.
