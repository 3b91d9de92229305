# SEARCH missed a list of addresses as it was written

**Found by** the tester of the fixes to accounts.

**How it showed.** `CC` did not find `Ann <a@x.test>, b@x.test` in a message with just that field.

**Cause.** The envelope keeps no quotes or brackets, and a list was spelled in only two styles.

**Fix.** It is spelled in six, and those that differ are searched.

**Cost.** Up to three times the text for a list that has both named and nameless addresses. It was not timed.

**Left.** A string that spans addresses is missed if the list keeps to no style, as in `<a@x.test>, b@x.test`. `HEADER` finds it. To fix that, every search of addresses would have to read the header.

**Test.** `test_odd_text`, which expects the case that is left to fail.
