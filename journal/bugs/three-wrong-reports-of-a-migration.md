# Three wrong reports of a migration

**Found by** the tester of the operator's tools, partly by reading. A dry run said `ready` of passes that then failed. No script was active, and nothing said so, if the link had another name than `.dovecot.sieve`.
A message with a NUL failed `--compare-content` if one pass had used IMAP and another the files.

**Cause.** The dry run did not compare the listings. The other link was never looked for. The comparison did not know that IMAP sends 0x80 for NUL, though the pass did.

**Fix.** The dry run makes the checks that need no content. Another link into `sieve/` makes the account `INCOMPLETE`. Both comparisons use `is_same_message`.

**Cost.** A dry run also lists the messages here.

**Test.** `test_migration_foresight`.
