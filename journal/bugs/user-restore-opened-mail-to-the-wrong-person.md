# `user restore` opened mail to the wrong person

**Found by** a review. A new owner of an address got the former one's mail, and a deleted account came back with revoked passwords and
no suspension.

**Cause.** It went by the address alone, and took the access of `--at`, which lies before a thief was shut out.

**Fix.** Deleting an account keeps its last access, and which accounts were that owner's (`former`). `ReviveAccount` makes it again
from that in one transaction, or locked if nothing is known. Another account at the address takes `--same-owner`, and every change
names the account that was checked (`revivals.rs`, `test_a_user_gets_back_what_is_gone_and_nothing_else`). The archive could not tell
the last access: a suspension and the deletion may fall between the same two marks.

**Cost.** One record stays for each deleted address, with its password hashes. A new change and a flag. A change of password during a
restore stops it, and it must be run again.
