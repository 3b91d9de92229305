# A pass after the cut-over let POP3 offer hidden mail

**Found by** the check of the promises, by reading.

**How it showed.** A pass without an option for POP3 brought a message that the source's POP3 had deleted, and POP3 offered it.

**Cause.** After the cut-over, the question of what was hidden counted as settled for good.

**Fix.** Before such a pass brings a keyword to INBOX, it opens that question again. With an option it closes it at its end. With `--uidls-from` nothing changes, since that reports such messages.

**Cost.** POP3 waits during such a pass, and until the operator answers if the pass had no option.

**Tests.** `test_a_pass_after_the_cut_over_that_brings_a_keyword_needs_the_option_again`.
