# An old export brought a used UIDVALIDITY back

**Found by** a review: export, a delivery, `user delete`, `user add`, and `migrate` from the export. The next delivery got a UID that apps
knew for other mail. Salvage had the same fault: a folder whose list was lost kept its UIDVALIDITY, with a UIDNEXT of 1.

**Cause.** A deletion remembered only the values that transfers had brought.

**Fix.** It remembers that of each folder that has given out a UID
(`an_old_export_of_a_deleted_account_does_not_bring_its_validity_back`). Salvage writes the true UIDNEXT.

A folder that its user had deleted or renamed before was missed. Now the account notes that too
(`an_old_export_of_a_deleted_folder_does_not_bring_its_validity_back`, `nor_does_it_in_the_same_account_or_after_a_rename`). That takes one
record in the account, however many folders go.

**Cost.** Apps fetch such folders again, even if the export was complete. After over 64 such values, every folder that is
migrated to that address gets a new one.
