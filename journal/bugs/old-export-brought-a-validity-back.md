# An old export brought a used UIDVALIDITY back

**Found by** a review: export, a delivery, `user delete`, `user add`, and `migrate` from the export. The next delivery got a UID that apps
knew for other mail. Salvage had the same fault: a folder whose list was lost kept its UIDVALIDITY, with a UIDNEXT of 1.

**Cause.** A deletion remembered only the values that transfers had brought.

**Fix.** It remembers that of each folder that has given out a UID
(`an_old_export_of_a_deleted_account_does_not_bring_its_validity_back`). Salvage writes the true UIDNEXT.

**Still open** for a folder that its user had deleted before. Noting each such deletion in the account works, but breaks the rule that a
deleted folder leaves no key behind. A range of folder ids in `former` may do.

**Cost.** Apps fetch such folders again, even if the export was complete. After a deletion with over 64 such values, every folder that is
migrated to that address gets a new one.
