# Sieve's `body` skipped an encoded attached message

**Found by** reading, after the same mistake in SEARCH. A script did not see the text of an attached message in base64. SEARCH still missed one in quoted-printable below 100 levels of parts.

**Cause.** The flat scanner took the encoded text for the parts of a message.

**Fix.** If a message has such a part, a second scan gives it whole, and it is decoded and scanned. The first scan stays, since some mail names an encoding that it does not have.

**Cost.** Such a message is scanned twice.

**Test.** `body_sees_the_text_of_an_attached_message_that_is_encoded`, and `test_a_search_finds_what_is_there_and_nothing_else`.
