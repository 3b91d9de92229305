# Search missed deep parts, and the characters of JIS X 0213

**Deep parts.** Search walked the stored structure, which stops at 100 levels and at some thousands of parts. Text beyond that was not
found. Sieve failed its `body` test there, and kept the message.

| option | why not, or why |
|---|---|
| Raise the limit | The structure is a tree that is walked by recursion, and has a size limit. Any limit leaves the miss |
| Scan the cut part again, as a message | Square time: 50 MB holds a million levels, so 10,000 scans |
| A second outline without a tree (`FlatScanner`) | Chosen. About 50 bytes for each open multipart, and boundaries are found by a keyed hash, so a line costs the same at any depth |

No limit is reached below 100 parts, so search scans anew only from there, and stored structures need no new mark. Sieve always uses the
flat scanner. It holds the parts, so it still fails its test above 8,000 of them, and keeps the message.

**JIS X 0213.** The one crate that we found, `kradical_jis`, is at 0.1.0 and made for a kanji dictionary. So the table is the output
of Python's `euc_jis_2004` codec. It serves ISO-2022-JP-3 and -2004, EUC-JISX0213 and Shift_JISX0213.

**Tests.** `text_is_found_in_parts_that_the_structure_has_no_room_for`, `the_flat_scanner_finds_the_parts_of_the_tree`,
`the_characters_that_jis_x_0213_added_are_decoded`.
