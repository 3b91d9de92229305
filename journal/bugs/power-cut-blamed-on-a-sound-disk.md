# An honest power cut was blamed on the disk

**What broke.** A node that lost power while catching up logged "the write was lost", and recorded an
incident against a sound disk. No mail was harmed.

**Found** by the random mix, in 2 of about 20 runs with power loss.

**Cause.** Half of an unsynced write survived. Its records said that the hole was committed, and recovery
took "committed" for "synced here". On a copy that lags, that does not follow.

**Fix.** Log writes go one at a time, so only records beyond the reach of one write prove a lie. A nearer
hole is logged as a power cut or a lie, and repaired, but not recorded against the disk.

**A wrong first fix** excused only holes that looked blank, corrupt or left over. But a header that is torn
between two sectors names another position, and so looked misdirected. Now only the place counts.
And a checkpoint could overtake a log write, and name its records as committed in the root. It now names only
what is synced (`a_checkpoint_that_overtakes_a_log_write_does_not_get_the_disk_blamed`).

**Tests.** `test_restarts.PowerLoss`, `a_last_write_that_is_torn_inside_a_header_is_not_blamed_on_the_disk` and `a_hole_that_no_power_cut_explains_is_blamed_on_the_disk`.
