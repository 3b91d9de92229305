# A restore to a time between two forcings was refused (open)

**Found by** the last check of the promises, in 1 of 3 runs. The second forcing went back to a copy that the first had left out. `restore --at` a time between them was refused, though the archive had all mail of that time.
Only times after the middle timeline's last archived change are hit. The refusal names the time that it can reach, and `--accept-data-loss` then gave exactly the right mail. It is not new: earlier builds refused too.

**Cause** (`archive/src/read/point.rs`). A restore takes a log that ends before the next timeline's opening to lack changes (`succeeded_at`, in `Point::gap`). If that timeline [passes over](archive-had-a-gap-after-a-forcing.md) the middle one, its opening is a position in another log.
So the restore is refused whenever the copy that was left out had the longer log. That was found by reading, and the test bears it out. The tester's own run was not traced.

**Not fixed.** No fix was tried. Without that comparison, nothing would show whether the middle timeline's last changes were archived.

**Wrong guess.** A late fix was blamed at first.

**Test,** expected to fail: `a_time_between_two_forcings_is_restored_though_the_second_kept_a_longer_log`. With 1 change left out the time is restored, and with 30 it is refused.
