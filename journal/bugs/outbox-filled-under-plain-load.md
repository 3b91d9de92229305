# An outbox filled under plain load, and a stuck database held up the others' redirects

**Found by** the tester of clients and connectors. Over 20 connections, 1,161 of 1,500 messages for one account that redirects them got `451`, though the relay answered at once.
Beside a database that had lost both passives, a sound one's redirects left 11 to 20 s late.

**Cause.** One loop for the whole node asked each database in turn, once a second. And a redirect takes four commits, four at a time, where a delivery takes one, so no pace of asking could keep up with a burst.

**Fix.** Each database has a task of its own, which asks again after 50 ms while new redirects come. The queued tries of one that does not answer give up their places.
A delivery that finds the outbox full waits while entries leave it, which slows the sender to the relay's pace. A larger outbox would only have moved the limit, and each queueing reads all of it.

**What stays.** Tries that are under way when their database stops answering keep their places until they time out, once. With twelve such accounts, that is all 48.

**Cost.** If the relay is down, a delivery to a full outbox takes 2 s to get its `451`, until most entries are 30 s old.

**Test.** `test_outbox_load`. The old code put off 235 of 512.
