# `put-back` left out mail that had been saved from Junk

**Found by** the tester of that fix. A forcing undid a move out of Junk, and then Junk or the other folder was deleted. The message counted as deleted.

**Cause.** The rule for Trash and Junk was skipped for a deleted folder, and looked only at folders that still exist.

**Fix.** It covers both. A deleted Trash or Junk counts as doubt.

**Cost.** More deleted mail returned, and a Junk that both sides had deleted was still missed. [A later fix](put-back-guessed.md) ended both.

**Test.** `test_mail_that_had_been_saved_from_junk_returns_*`.
