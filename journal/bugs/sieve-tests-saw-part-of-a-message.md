# A Sieve test saw part of a message, and the mail was discarded

**Found by** review. `if not address :is "to" .. { discard; }` discarded mail in which the user was the 2,001st address. So did
`body` for a word in the 5,001st part.

**Cause.** `mime` bounds what it describes, and did not say when it had cut something.

**Fix.** `address` reads the whole field. A `body` test fails the script, which keeps the message, if a limit has hidden a part:
their number, their depth, or a `Content-Type` that was not read to its end (`no_test_answers_for_a_part_of_the_message`).

**Cost.** Such a message is not filtered, even where the parts that were seen would have settled the test.
