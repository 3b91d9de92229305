# Long and unpadded encoded words were not found

**What broke.** SEARCH and Sieve's `header` missed the last one or two bytes of a base64 word without padding, and all of a word over 1 KiB.
RFC 2047 allows neither, but mail has them, and Dovecot finds them. **Found by** the tester of clients and connectors.

**Cause.** The decoder drops an unfinished group. And a limit on a word's length kept unfinished words from taking square time.

**Fix** (`mime/text.rs`). Padding is added. A word may reach to its fourth `?`, however far that is, which is linear too.

**Test.** `encoded_words_may_be_long_and_lack_padding`.

**Cost.** One copy of each base64 word. Search reads a field in blocks of 64 KiB, and still does not decode a word that is longer.

**No bug.** `SUBJECT` misses the first of two Subject fields: see [the earlier finding](leap-second-was-no-date.md). `HEADER`, `TEXT` and Sieve see both.
