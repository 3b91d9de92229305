# One bad record stopped all tidying

**Found by** the reviewer of the design, by reading. No way is known to get such a record, short of another bug.

**What broke.** Six duties share the transaction that tidies a database. If one met a record that made no sense, those after it never ran, so deleted accounts were never freed.

**Fix.** The failed transaction is dropped and reported, as before. The round then goes on without that record (`job::bad_records`). Only if no record was to blame, or after 256, does it go on without the duty.
The record is left as it is. Each new round tries it again, but for the walks that stamp accounts and forget passwords, which have moved past it.

**Tests.** `a_bad_record_that_stops_one_duty_is_reported_and_a_deleted_account_is_still_freed`, and `a_bad_record_does_not_hold_up_the_rest_of_its_own_duty`.
