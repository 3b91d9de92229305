# Postfix bounced mail for an address with ß

**Found by** the tester of connectors.

**How it showed.** With the socketmap, weiß@ got 550, though LMTP took it.

**Cause.** Postfix folds a map's key in full, to weiss@.

**Fix.** If a key is unknown, up to 31 spellings with ß or ς are tried too.

**Cost.** More look-ups for unknown names with "ss". If only weiß@ exists, Postfix takes mail for weiss@, and LMTP then refuses it.

**Test.** `a_key_that_postfix_has_folded_finds_its_address`.
