# Search and Sieve missed text in some charsets

**What broke.** Text labelled cp932, cp949, cp950, cp874, euc-cn, ISO-2022-JP-2, ISO-2022-KR, IBM437 or UTF-32 was not found, though Dovecot finds it.
Nor was UTF-8 in an encoded word labelled `us-ascii`. And `SEARCH FROM` missed a name in an encoded word with a bare `,` or `:`, which RFC 2047 forbids.
**Found by** the tester of clients and connectors. A later check added uhc, euckr, eucjp, big-5, tis620, latin9 and ISO-2022-JP-3.

**Causes.** The two libraries that decode do not know those labels, and unknown text is taken for UTF-8. The stored envelope has such a word in two halves.

**Fix.** Most labels are read as the encodings that they are other names for (`mime::charset`). ISO-2022-KR, IBM437 and UTF-32 have decoders of their own (`mime::rare_charsets`).
A word labelled `us-ascii` is read as UTF-8 if it is valid as that. A search also tries the address list with the halves joined again. Nothing stored changes.

**Cost.** None was measured.

**Limits.** Of ISO-2022-JP-2 and -3, only what ISO-2022-JP has is decoded. A line of ISO-2022-KR beyond 16 KiB may be missed in part. `ENVELOPE` and `SORT` still see the two halves.

**Tests.** `charsets_are_known_by_their_other_names_too`, `charsets_that_the_libraries_lack_are_decoded`, `utf_32_is_decoded_in_either_order`
and `a_name_is_found_in_an_encoded_word_with_a_bare_comma`. The tester's script now gets Dovecot's answer in all of its 17 cases.

`korean_in_iso_2022_jp_2_is_decoded` is expected to fail. UTF-8 that is labelled as one of the newly known charsets was found before, and is now read by its label.

**Later** [the rest of ISO-2022-JP-2 was decoded](search-trusted-a-cut-envelope.md), and that test passes.
