# After a forcing, the files on the old disk were deleted

**Found by** the tester of storage.

**How it showed.** A copy was changing disks when the active was lost and the third disk went back. After the forcing, the node deleted the only files with a confirmed message.

**Cause.** They were deleted once the new copy was whole, whatever history that had.

**Fix.** Only `volume::disposal` deletes a copy's files. It reads their history from the files, and compares it with the active's. What is not proven goes to `set-aside`, from where `put-back` returns the mail. The forcing names such files.

**Cost.** The new copy is verified once, and the old map is read twice. The database does not go back to the old files by itself, so it still needs the forcing.

**Test.** `test_mail_that_a_forcing_gives_up_is_set_aside_and_can_be_put_back`.
