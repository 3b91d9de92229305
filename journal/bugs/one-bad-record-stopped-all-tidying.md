# One bad record stopped all tidying

**Found by** the reviewer of the design, by reading. No way is known to get such a record, short of another bug.

**What broke.** Six duties share the transaction that tidies a database. If one met a record that made no sense, those after it never ran, so deleted accounts were never freed.

**Fix.** The failed transaction is dropped and reported, as before. The round then goes on without that duty. Each new round tries it again, so the status keeps its alarm.

**Left.** The bad record still holds up the rest of its own duty.

**Test.** `a_bad_record_that_stops_one_duty_is_reported_and_a_deleted_account_is_still_freed`.
