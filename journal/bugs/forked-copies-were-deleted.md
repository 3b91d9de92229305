# The real copies of a forked database were deleted

**What broke.** A database forked after a restore of etcd, and the fork rebuilt two absent copies elsewhere. When those came back,
with mail that the fork never had, they deleted themselves. Nothing was set aside, and the status said healthy.

**Found** by reading, and shown with real processes.

**Cause.** A dismissed copy compared only its last epoch and version with the record's. A fork uses those numbers again, and
passes them with its next switchover. A copy that could not be opened was deleted without any comparison.

**Fix** (`replica/src/history.rs`). The copy asks the active where each epoch of its log began and ended. It is deleted only if its own
last written epoch begins at the same place there, and the two logs agree as far as it knows of commits. Otherwise, or if it cannot
be opened, it is set aside with an alarm.

**Wrong guess.** Setting aside every copy with a tail that the active lacks. An active that dies under load nearly always has one.

**Left then.** Two forks that open the same epoch at the very same byte: `forks-of-one-epoch-looked-alike.md`.

**Cost.** One more question between nodes, so the link protocol changes. An unopenable copy stays on the disk until an operator removes it.

**Test.** `test_moved_copies`: `test_a_moved_copy_with_mail_that_the_database_lacks_is_set_aside`; `history::tests`.
