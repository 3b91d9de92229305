# The ids of forgotten folders and accounts came again

**Found by** reading, and shown by the tester of the known bugs.

**How it showed.** Every disk forgot 300 new folders. The next folder got the MAILBOXID of one of them. So did the folders of an account whose creation was forgotten,
and any folder once over 1,024 steps of skips were due. Beyond 32,768 steps, UIDs came again too.

**Cause.** A MAILBOXID was a hash of the folder's number, and only a skip of 128 kept those apart. New accounts skipped nothing, and neither did an account that took another's login name.
Both skips had a ceiling, above which a further step changed nothing.

**Fix.**
- From level 5 on a folder stores a *salt*, the count of skips when it was made, and its MAILBOXID has that too. The count rises after anything that may have been forgotten, so no number of folders matters.
- The database's count for new accounts skips, and so does the renumbering for a login name.
- Each step of a skip goes further than the one before. After the first 256 a step takes 8 folder numbers. Once half of the UIDs are skipped, a step takes at most 32,767.

**Not chosen.** A second query for the salt would add a round trip to each SELECT. So SELECT, and a STATUS that asks for the MAILBOXID, have queries that bring it along.

**Cost.** Two or three bytes for each folder that is made after a database's first skip. No existing MAILBOXID changes.

**What remained.** A UIDVALIDITY has 32 bits, and a forgotten history can have used any number of them. If over 128 were, one may come again under the same name.
A new folder's UIDs then still begin above the forgotten ones. Only a folder that a rename or a migration gives that very value, under that very name, shows old UIDs.

**Tried, and not kept.** A step of 4,096 kept the values apart after 300 forgotten folders. But skips then passed the 524,288 values of a timeline, and a forcing lowered a UIDVALIDITY:
`four_large_skips_leave_a_folder_below_the_next_timeline` failed.

**Can the numbers be reserved without etcd?** Only with a limit on their rate.

1. Take a state S, and histories that go on from S by making 1, 2, 3 and more folders in one account. Let every disk then go back to S, and let nothing have been written to etcd.
2. All those histories now look the same, so the next folder gets one value V in all of them. A reservation in the log, in a page or in a stand-in's file does not help, since it went back with the rest.
3. V must be above every value that any of them has shown. A history can go on until it has shown any value, so no V will do.

Only three things break that chain:

| way out | price |
|---|---|
| A fixed limit on the folders that an account ever makes, between two raises of the count | Only a write to etcd raises the count. So this is the third way again, or a limit for life |
| A limit on folders a second, and a skip that follows the clock | Values may grow by only one in 8 s, or the next timeline does not lie above them. A migration of 1,000 folders would take hours, and a clock that goes back breaks it |
| A note of the commit position in etcd before each 128th value | A larger loss is then noticed, and the database waits. But CREATE, RENAME and a script's `fileinto :create` would wait while etcd is down, and a restored etcd has lost the note |

We first concluded that with etcd down or restored, the bug is beyond any design. A check by someone else found that wrong: the second way is costly, but possible.
Level 6 [takes the third way](../reserving-validities.md).
The same argument holds for the 65,536 UIDs that a folder skips.

**Tests.** `no_folder_gets_the_id_of_one_of_very_many_that_were_forgotten`, `an_account_gets_no_id_of_one_whose_creation_was_forgotten`, `each_step_skips_further_however_many_are_due`,
`an_account_that_takes_a_name_does_not_get_the_values_of_a_forgotten_rename`.
