# SEARCH missed four Japanese characters

**Found by** the tester of mailboxes. A search for the wave dash U+301C or the minus U+2212 missed mail in JIS that had it.

**Cause.** The decoder gives the codes that Windows uses, and Macs type those of the standard.

**Fix.** Folding makes one of each pair.

**Cost.** Summaries are built again. U+2212 now equals a hyphen, as its twin always did.

**Test.** `test_a_search_finds_what_is_there_and_nothing_else`.
