# Search trusted an envelope that lacked text

**What broke.** `SEARCH TO` missed the 2,001st address, and `SUBJECT` the first of two Subject fields. So did any text beyond 64 KiB in a field.

**Cause.** These keys were settled from the stored envelope, which did not say that it had dropped anything.

**Fix.** A structure's version byte is 2 if its envelope is whole. Otherwise a miss in the envelope settles nothing, and the header is read.

**Cost.** Earlier releases wrote version 1 for every message, and two Subject fields leave no trace in it. So such a search reads the header of each older message that does not match, as `HEADER` does. That was not measured.

**Of the same kind.** A character that is cut between two encoded words is now joined. ISO-2022-JP-2, -3 and -KR have one streaming decoder over the libraries' EUC tables.
No linked table has the characters that JIS X 0213 added, so those are still not found.

**Tests.** `text_is_found_that_the_envelope_has_no_room_for`, `a_character_that_is_cut_between_two_encoded_words_is_joined`, `every_set_of_iso_2022_is_decoded_however_the_text_is_cut`.
