# One busy mailbox could hold all of a mail server's connections

**Found by** reading.

**How it showed.** Each delivery that [waited behind a long change](mail-waited-on-for-a-sender-that-had-left.md) held its connection for up to 4 minutes. Postfix has 20, so all other mail waited too.

**Cause.** Nothing bounded the number of those deliveries.

**Fix.** Eight may wait for one mailbox. The others get `451` after about 2 s. The active counts them, since a mail server's connections may go to any number of nodes.

**Cost.** That mail comes at the mail server's next try.

**Test.** `only_a_few_deliveries_wait_for_one_mailbox`.
