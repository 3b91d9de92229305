# `put-back --with-deleted` took a moved original for its lost copy

**Found by** the tester of [the earlier fix](put-back-took-a-moved-original-for-its-lost-copy.md).

**How it showed.** A forcing undid a COPY, and the user then moved the original. The run filled the original's old folder, left the copy's folder empty, and exited with 0.

**Cause.** With that option every message counted as lost, so nothing told equal ones apart.

**Fix.** The verdicts are made with or without the option, which only says which of them come back. If a record that they need cannot be read, such a run goes on without them, as before.

**Cost.** Such a run reads the same records as any other.

**Test.** `test_with_deleted_returns_a_lost_copy_and_not_its_moved_original`.
