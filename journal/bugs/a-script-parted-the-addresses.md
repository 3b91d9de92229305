# With a script, an account's addresses were separate recipients

**Found by** the tester of clients.

**How it showed.** A message of 8 MB for 14 aliases got `451` for some, and the retry saved a second copy. The second address's `250` had an id that was in no message.

**Cause.** Each address uploaded the message for itself, and together they passed the account's limit on uploads. Each also answered with its own id.

**Fix.** Addresses that share their copies share one upload, and answer with the id in those copies. Each still has its own event.

**Cost.** None. It writes less.

**Tests.** `test_a_long_message_is_uploaded_once_and_each_reply_has_its_id`.
