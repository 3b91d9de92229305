# Search and Sieve missed text in some charsets

**What broke.** Text labelled cp932, cp949, cp950, cp874, euc-cn, ISO-2022-JP-2, ISO-2022-KR, IBM437 or UTF-32 was not found, though Dovecot finds it.
**Found by** the tester of clients and connectors, in session 4.

**Cause.** The two libraries that decode do not know those labels, and unknown text is taken for UTF-8.

**Fix** (`mime::charset`). The first six, and cp936, are read as the encodings that they are other names for. Of ISO-2022-JP-2 that is only the Japanese text.

**Cost.** None.

**Left.** The last three need decoders of their own, which were not written. An encoded word labelled `us-ascii` that holds UTF-8 is missed too.
And `SEARCH FROM` misses a name in an encoded word with a bare `,` or `:`, which RFC 2047 forbids: the stored envelope has it in two halves. `HEADER From` finds it.

**Tests.** `charsets_are_known_by_their_other_names_too`. `text_in_ibm437_is_decoded` and `a_name_is_found_in_an_encoded_word_with_a_bare_comma` are expected to fail.
