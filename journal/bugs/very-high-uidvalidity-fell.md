# A name's very high UIDVALIDITY fell, and others changed without need

**Found by** reading, and shown by the tester of the known bugs.

**How it showed.** A folder was migrated with 4,000,000,000. The next folder of its name, made or renamed, showed about 1,800,000,000.
And once an account had given up 4,096 names, every rename of an older folder changed its value.

**Cause.** An account does not count on from a value above 3 × 2³⁰, or one source could use up the numbers of a whole database. Names beyond the first 4,096 shared one floor.

**Fix.** The next folder of such a name takes the account's next number, plus the least multiple of 2²⁴ that puts it above the name's last value.
[An earlier try](rename-misjudged-a-transferred-uidvalidity.md) took the last value plus one, and so gave a later account the same. These values differ whenever the counts do,
unless by an exact multiple of 2²⁴. So all that keeps the counts apart covers them, with no new record.

Names beyond the first 4,096 now share 16,384 keys, by their hash. After 200 such names, about one rename in 80 changes a value without need.

**Cost.** CREATE reads up to two more keys. An account's record of names can grow to five times its former size. It does not grow on a full disk. Both fixes need level 5.

**What no design can avoid.** Above 4,294,967,295 there is no value. Ours can run out from 4,278,190,080 on, and the name then gets a lower, different one.
A client can use names without end, and a record of bounded size can't tell every set of used names from every other. So it must sometimes raise a value without need, or sometimes let one fall.

**Tests.** `a_rename_onto_a_name_that_had_a_very_high_validity_raises_it`, `very_high_values_rise_and_none_comes_again_in_the_next_account`,
`a_folder_keeps_its_validity_after_more_names_were_used_than_have_keys`. Names now share keys only [beyond the quota](rename-raised-a-uidvalidity-needlessly.md).
