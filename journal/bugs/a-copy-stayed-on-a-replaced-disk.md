# A copy stayed on a replaced disk

**Fault.** A disk was identified only when a copy opened. If it left its path while the node ran, as by a lazy unmount, the copy went on in its open files.
After `disk add --replace --wait` the new disk stayed empty, and the status said `OK`, with three healthy copies. One of them was on a disk that the operator had given up.

**Fix.** A running copy closes when the node's look at its disk finds none, or another. It then opens as after a start. A disk that hangs is left to the rules for those.

**Test.** `test_a_running_copy_lets_go_of_a_disk_that_is_taken_away_or_replaced`, which failed before.
