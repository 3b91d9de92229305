# A migration's forgotten UIDVALIDITY came again

**Found by** reading the code.

**What broke.** A migration gives a folder a fresh UIDVALIDITY if the source's is spent. If every disk forgot that, the next migration into
the folder gave the same one. A migration brings its source's UIDs and skips none, so they could mean other messages.

**Cause.** CREATE and RENAME skip 128 values after commits that may be forgotten. This place did not, if the folder existed.

**Fix.** It skips as they do.

**Cost.** 128 of the address's values for each skip.

**Test.** `a_transfer_does_not_get_the_fresh_validity_of_one_that_was_forgotten`.
