# A message with the same UID, date and size hid a lost one

**Found by** the tester of restores, by reading.

**What broke.** A forcing undid an APPEND with a given date. Another message of that date and size then got its UID. Neither `put-back` nor `user restore` returned the first.

**Cause.** Those three were taken for proof that two messages are the same.

**Fix.** Across timelines they must also have come into the folder in the same second. Otherwise their contents are compared.

**Cost.** Two more queries for each part of a folder, after a forcing only.

**Test.** `test_a_later_message_with_the_same_uid_date_and_size_hides_no_lost_one`.
