# A message with several Message-ID fields is withdrawn only by the last (open)

**Found by** the tester of clients.

**How it shows.** `message withdraw` with the first field finds nothing, and exits with 0. IMAP's `SEARCH HEADER` finds the message by that field. Its event and its ENVELOPE have the last.

**Cause.** The stored structure keeps only the last field. Searches read no header, so that cold mail costs them nothing.

**What a fix needs.** The structure must keep every field, or mark such a message so that its header is read. The index has one key for a stored message, and a withdrawn copy's order follows from that key, so both would have to take several.
None of that was built. A sender who varies one field can vary all, so it would not help against one who means to evade a withdrawal.

**Test.** `test_it_is_withdrawn_by_any_of_them` is expected to fail.
