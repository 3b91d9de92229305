# A copy with `\Deleted` passed for the kept message

**Found by** the tester of mail apps. A script marked one copy as deleted. When another filing failed, or a redirect was given up, INBOX got no further copy.

**Cause.** The sharing of copies and the outbox counted any filing.

**Fix.** Neither counts one with `\Deleted`.

**Cost.** None.

**Test.** `test_a_copy_that_is_marked_as_deleted_does_not_pass_for_the_kept_one`, and the next one there.
