# `put-back` took lost mail for deleted, and deleted mail for lost

**Found by** the tester of restores, and the tester of the known bugs.

**What broke.** A user repeated a MOVE that a forcing had undone. The lost message before it was then "left out as deleted since", with exit code 0.
And the newest old message of a folder came back though its user had expunged it.

**Cause.** A message with one UID on both sides passed for proof that all lower UIDs were from before the fork, and nothing else did. But a forcing gives the undone UIDs out again.

**Fix.** From level 5 on, a folder's first change in a new timeline records its UIDNEXT (`folder::uid_history`), and `put-back` goes by that.
Without a usable record the old rule holds, but the message must also have come into the folder in the same second on both sides.

The last stored id at the fork would also cover mail that the copy had moved. It was not chosen, since a long upload takes its id before it is saved.
Skipping UIDs after a forcing would not show which were deleted.

**Cost.** About 20 bytes in each folder that changes after a forcing or a restore.

**Test.** `test_lost_mail_returns_and_deleted_mail_does_not_whatever_uids_they_have`.
