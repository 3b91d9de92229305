# `put-back` took a moved original for its lost copy

**Found by** the tester of forcings.

**How it showed.** A forcing undid a COPY into an older folder, and the user then moved the original to Trash. `put-back` returned nothing, reported one deleted message, and exited with 0.

**Cause.** Of two equal messages, the one with the lower folder id counted as moved.

**Fix.** Those that the database is known to have had count as moved first.

**Cost.** Before `upgrade finish` nothing shows that a copy was put back. If its user moves it and deletes the original, a second run with `--with-undecided` returns it again.

**Test.** `test_a_lost_copy_returns_though_its_original_has_been_moved`.
