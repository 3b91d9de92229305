# Every local user could read what was set aside

**What broke.** After a forced activation, the copies of log and pages in `set-aside/` had mode 0644. They hold mail and
password hashes. The record of faults and an archive in a folder were as open.

**Found by** review.

**Cause.** Only the store and the writers of secrets chose a mode. Everything else took the umask's.

**Fix.** `candor node`, `dev` and `restore` set their umask to 077, so no later writer can forget. A node also closes a
`set-aside/` that an earlier build left open. An export lies in a folder of mode 0700, as before.

**Cost.** Backups of an archive in a folder must run as the nodes' user, or as root.

**Test.** `test_forcing.LostLog` demands that no file in a data folder is open to anybody else.
