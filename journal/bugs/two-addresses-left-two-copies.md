# One transaction left two copies in INBOX

**Found by** the tester of deliveries.

**How it showed.** In three ways: two spellings of one address under a script, a filing that fell back to INBOX beside another address's copy, and a redirect that was given up beside one. A shared copy also lacked the second address's flags.

**Cause.** Copies were shared only by what the scripts had asked for, and only among aliases.

**Fix.** All addresses of an account with the same detail share, and their flags are joined. A fall back to INBOX waits for the others, and is left out if one is there. A redirect is queued with the other address's filing. One change for all of them was not chosen: one missing folder would then undo the other address's filing.

**Cost.** If that filing is refused, the address whose redirect waits gets 451.

**Test.** `test_delivery_meetings`, and `test_a_filing_that_falls_back_to_inbox_is_no_second_copy_there`.
