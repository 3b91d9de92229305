# An import took a domain past its limit on quotas

**Found by** the tester of clients. Four imports by the domain's own token gave it 85 GiB under a limit of 10.

**Cause.** A claim's quota replaced that of an account that exists. An import leaves such an account alone, so a lower figure in the file seemed to free room for the new lines.

**Fix** (`domain_limits::verdict`). Each account counts with the higher of the two.

**What is left.** A repeated import is refused, with the limit's message, if its file has a higher quota for an account that exists and that would not fit.

**Test.** `a_lower_quota_for_an_account_that_exists_makes_no_room_for_a_new_one`.
