# Vacation wrote malformed headers

**Found by** the tester of delivery. `:mime` text without a header became lines of the header, and a comment in `:from` stayed raw UTF-8.

**Cause.** Both were copied as they stood.

**Fix.** Such text is sent as plain text. A `:from` beyond ASCII is parsed and written anew.

**Cost.** None.

**Test.** `a_mime_response_without_a_header_is_plain_text`, `the_sender_of_a_response_is_ascii_but_for_its_address`.
