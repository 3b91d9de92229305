# A growth's source keeps a deleted account's mail if its address is used again

**Found by** the tester of the late fixes. While a growth waited for a node, an account was deleted and its address added again. Its mail stayed in the source's files.

**Cause.** `Mover::erase_deleted` compares addresses, and not the accounts' ids.

**Fix.** None has been tried. The mail goes when the growth clears up.

**Cost.** None.

**Test.** None yet.
