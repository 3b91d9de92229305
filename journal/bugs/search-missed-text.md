# SEARCH missed text that a message has

**Found by** the tester of IMAP.

**How it showed.** Vietnamese in windows-1258, a capital sharp s, all of an attached message in base64, `undisclosed-recipients:;`, a string with a tab, and `X-Ticket:4711`. `TO ","` found a single recipient.

**Cause.** Folding left combining marks in their written order. An attached message was taken apart while still encoded. Headers were searched only as respelled.

**Fix.** Marks are put in canonical order, which SORT and THREAD share. An encoded message is decoded and taken apart as it streams by. One that is encoded again inside it is searched as one text. A field is also searched as it stands, and lists are spelled with their groups. Text in hz-gb-2312, of which nothing was left, is taken for UTF-8. Summaries have a new version, so old ones are not used.

Sieve's comparators work on bytes by their RFC, and are unchanged. Its `body` still does not decode an attached message.

**Cost.** The first search of each kind in a large folder reads the messages again.

**Test.** `test_odd_text`.
