# Mail for a script that needs the time waits while no two clocks agree

**Found by** work on Sieve. It takes two faults, such as one node down and one clock wrong.

**What happens.** A message for a script that reaches `currentdate` or `duplicate` gets `451`. Other mail flows, and the sender tries again.

**Why it stays.** The suggestion was to go on from the last agreed time, carried forward on the monotonic clock. Take two nodes that agree, until the wall clock of one jumps a day ahead.

- In one run, somebody has set that clock wrongly.
- In the other, both machines were suspended for a day, which no clock of theirs counted, and that one is the first to be put right.

Every clock reads the same in both runs, and at the end each run has just one wrong wall clock. So a node that picks a time picks wrongly in one of them.
A rule with a date can then discard or reject mail that it should have kept, and that cannot be undone. Filing the message in INBOX would skip its redirects for good.
A `451` loses nothing.

**Test.** `test_mail_for_a_script_that_needs_the_time_waits_until_two_clocks_agree` shows the wait, and its end.
