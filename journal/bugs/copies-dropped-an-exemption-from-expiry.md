# Copies of an account dropped a folder's exemption from expiry

**Found by** the tester of the fixes to restores. After `user special-use ADDRESS Spam none`, a salvage, a put-back or a restore exited with 0, said nothing, and Spam could expire again.

**Cause.** A listing does not show the exemption, and the copiers only looked at folders that have a use.

**Fix.** A restore exempts each folder that has a usual name for trash or junk and had no use. A put-back names each folder that can expire now but not in the copy, and exits with 1, as for other settings. An export and a salvage write each use that a folder's name does not tell into `candor-special-uses`, and a migration reads it. The file goes by names: a mark inside the folder would follow a rename under Dovecot, and let that folder's mail expire.

**Cost.** A restored folder that had only yielded its use to another is exempt too, so it does not inherit that use later. Telling the two apart needs a new query.

**Test.** `test_restore_gaps`.
