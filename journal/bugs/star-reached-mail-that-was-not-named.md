# `n:*` reached mail that was not named

**What broke.** `UID STORE 3:* +FLAGS (\Deleted)` flagged UID 2, if another session had just removed 3. `STORE 9:*` in a folder
of three flagged the third. **Found** by a review.

**Cause.** `*` passed over expunges that the client had not been told of, and the check of sequence numbers ignored the `n`.

**Fix.** In a change, `*` is the last message that the client knows, and an `n` beyond the last sequence number gets `BAD`.
Reads are as they were. It cost nothing.

**Test.** `a_star_in_a_change_reaches_no_message_that_the_client_did_not_name`.
