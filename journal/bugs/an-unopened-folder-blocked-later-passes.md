# A folder that Dovecot had never opened blocked later passes

**Found by** the tester of upgrades. A pass over the files said `identical`. The next, over IMAP, failed until `--replace`, which may also drop changes in other folders.

**Cause.** A folder without a `dovecot-uidlist` gets the UIDVALIDITY 1, and Dovecot chooses another when it opens it.

**Fix.** A folder that has never had a message takes the source's new UIDVALIDITY unasked.

**Cost.** None.

**Test.** `test_a_folder_that_dovecot_opens_only_later_takes_the_uidvalidity_that_it_then_gets`.
