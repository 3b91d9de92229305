# Commands answered from what the asked node happened to know

**Found by** the testers of failovers and of upgrades. `node safe-to-stop` said yes, and the database stopped. After a missed growth `hold list` printed 8 of 12 accounts, and `verify` passed over a database. The status showed the wrong copies. By reading, it could also call a database online on a deposed active's word.

**Cause.** A node hears of records and added databases only through its watch on the coordinator. Without a record it assumed the first placement. `safe-to-stop` also never counted votes.

**Fix.** `safe-to-stop` reads the record of each database that the node reports or is thought to have, refuses if its own knowledge differs, and counts the nodes that can vote.
Whatever covers all databases takes their list from `Admin::all_databases`. That reads the coordinator, or else asks the nodes, and fails if three are silent: a database takes no accounts before three nodes have it.
The status takes a missed record from the database's active, and believes no active whose epoch a record or the first look has passed. Such a record serves only that answer, so no copy starts or stops on a peer's word.

The tester of this fix put a database on three nodes of which the asked one had not heard. A node without the coordinator now asks each peer how many databases and which nodes it knows.

**Cost.** One more survey, and a read for each of the node's databases, in `safe-to-stop`. While the coordinator and three nodes are silent, `verify`, `hold list`, the list of quarantined mailboxes and `archive flush` fail.

**Test.** `test_whole_answers.MissedNews` and `Votes`; `an_active_is_not_believed_if_the_record_names_a_later_one`; `the_second_look_takes_no_word_of_an_earlier_epoch`.
