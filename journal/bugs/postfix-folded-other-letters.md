# Postfix bounced mail for addresses with other folded letters

**Found by** the tester of clients and connectors.

**How it showed.** The recipient map denied accounts with `և`, `µ`, an iota subscript, `ﬁ` or six `ß`, though RCPT took them.

**Cause.** Postfix folds a key in full, and [the earlier fix](postfix-folded-sharp-s.md) undid only two of the foldings.

**Fix.** The foldings now come from Unicode's tables. For an unknown key, up to 31 mixtures of the letters of ordinary spelling are tried, and then each letter in all its places before the domain.

**Still open.** An address is not found if it mixes a typeface's variant with its plain letter or with another folded letter, or if its mixture is beyond the 32nd.
The spellings of a key double with each `s`, so no bound on look-ups covers them. That takes an index by folded address, which the format lacks.

**Cost.** An unknown key takes a further look-up for each letter that may stand in it, such as `ſ` for `s`. It gets "try again" if one of those databases is down.
If only the unfolded address exists, Postfix takes mail for the folded one, and LMTP then refuses it.

**Test.** `each_kind_of_folded_letter_is_found`. `an_address_that_mixes_a_variant_with_its_plain_letter_is_found` is expected to fail.

**Closed in 0.5.0** by [a note under the folded form](../spelling-notes.md). `test_spellings` replaces those tests.
