# Two messages shared a UID, a size and a second

**Found by** the tester of restores' fixes.

**What broke.** An active logged a delivery alone and died. Within the same second its successor confirmed another message of that size, under the same UID. After the first was forced on, `put-back` and `user restore` took the two for one, and exited with 0.

**Cause.** Messages in one place were compared only by their dates, sizes and the second of saving.

**Fix.** Between two timelines, the bytes are compared too, for those that look alike and were saved within 10 s of a folder's last such message. Only those can be from after the parting.

**Cost.** Both commands read the end of each folder on both sides, which is all of it if it was filled at once. Not timed. A message that cannot be read in the old copy still counts as the same.

**Tests.** `two_messages_with_one_uid_size_and_second_are_told_apart_by_their_bytes`.
