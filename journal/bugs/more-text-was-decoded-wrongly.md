# SEARCH, Sieve and PREVIEW decoded more text wrongly

**Found by** the tester of mail apps.

| what broke | cause | fix |
|---|---|---|
| UTF-7 lost the character after each shifted run | mail-parser's decoder | The `charset` library |
| ISO-2022-JP got U+FFFD between two escapes | encoding_rs has the browsers' rule | The decoder of the other ISO 2022 charsets |
| SEARCH missed text in an encoded message inside another | It undid one level | It undoes four |
| A character that was cut between two encoded words stayed cut | One word of another charset spoilt the whole run, and a cut in ISO 2022 shows no error | A run ends where the charset changes. ISO 2022 is joined unless that spoils it |
| The order of an iota subscript and an accent mattered | It became a capital letter before marks were ordered | It stays a mark |
| PREVIEW showed `&nbsp`, and dropped `&#146;` | mail-parser knows only well-formed entities | The `htmlize` library |

Stored summaries have a new version, so none keeps an old answer.

**Not changed.** `FROM` misses a word that stands only in a comment beside a name. RFC 9051 has it search the envelope, which lacks that comment, and Dovecot misses it too.

**Cost.** Summaries are made again. Two small libraries.

**Tests.** `bodies_are_decoded_even_around_flaws_and_cuts`, `a_character_that_is_cut_between_two_encoded_words_is_joined`, `an_iota_subscript_folds_alike_before_and_after_an_accent`,
`a_preview_is_the_first_visible_text_and_marks_nothing`, `test_a_search_finds_what_is_there_and_nothing_else`.
