# A growth's source kept a deleted account's mail if its address was used again

**Found by** the tester of the late fixes. While a growth waited for a node, an account was deleted and its address added again. Its mail stayed in the source's files.

**Cause.** `Mover::erase_deleted` compared addresses, and not the accounts' ids.

**Fix.** If the address is in use, it compares the accounts. The source's goes if the owner has another there, and has recorded a deletion since the move. Another account alone is no proof,
since the owner may have lost the first.

**Cost.** Two queries for each such address, whenever the mover looks.

**Test.** `test_it_does_though_the_address_is_used_again`.
