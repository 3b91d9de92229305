# Read errors at one start made a sound disk count as lost at the next

**Found** by `tests/soak`, at seed 656861: after a power cut that took one disk, a database waited for good, saying that two
data folders were not the right ones. No mail was lost.

**Cause.** Two minutes before, the other node had started while its reads failed. It could not read its owner file, drew a
folder id, and rightly left the file alone. The errors passed, and its copies became ackers under an id that was on no disk.
At the next start the folder had its old id again, which the coordinator took for a former folder's.

**Fix.** The owner file is read again before each try at opening a copy, until that succeeds.

**Left.** A copy that opens while the owner file is still unreadable keeps the drawn id. Its disk counts as harmed until it has
caught up after the next start. Running the copy seemed better than closing it for one bad block.

**Test.** `test_read_errors.AtAnEarlierStart`.
