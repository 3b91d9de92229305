# An idle database's log kept deleted mail

**Found by** the review of weakened promises.

**How it showed.** A deleted account's mail could be read in `log` for as long as its database got little new mail.

**Cause.** Only later changes overwrote the ring.

**Fix.** Each copy [zeroes log that is over an hour old](../zeroing-old-log.md), and its twin with it.

**Cost.** A quiet database writes its log a second time, at 1 MiB/s a copy. Its log reaches back two hours at most, so a page that all
three disks lose later can come only from the archive.

**Tests.** `test_old_log`, and `kept_log::old_log` in the simulator.
