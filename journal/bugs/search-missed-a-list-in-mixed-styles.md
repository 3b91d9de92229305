# SEARCH missed a list of addresses in mixed styles

**Found by** the tester of mailboxes. `TO "<a@x>, b@x"` did not find a message with just that field.

**Cause.** FROM, TO, CC and BCC look at the stored envelope, which has no punctuation, and spell it in six styles.

**Fix.** A string with punctuation is also sought in the header as it stands.

**A miss.** Inside an OR, the new pair of keys made a count of depth overflow. The fuzzer found that before any release.

**Cost.** The first such search of a folder reads the headers, and a large folder then keeps one more summary.

**Test.** `test_a_list_of_addresses_that_keeps_to_no_style_is_found`.
