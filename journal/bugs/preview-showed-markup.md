# PREVIEW showed markup

**Found by** the tester of IMAP.

**How it showed.** A `>` in an attribute's value ended the tag. `<title/>` hid all that followed.

**Cause.** The preview had its own, simpler reading of tags than Sieve.

**Fix.** They share one.

**Cost.** None.

**Test.** `test_odd_text`.
