# A copy could be deleted in another folder

**Found** by reading, while the deletion of copies was moved under [the simulator](../splitting-the-host.md).

A node judged a copy that had moved by its open files, and then deleted `db<N>` by its path. It looks for a new mount only every two seconds.
If an operator mounted another data folder in that time, its `db<N>` was deleted unread. That could hold mail which a forcing had given up.

**Cause.** The proof named a database, and not the files that had been judged.

**Fix.** A `SpareProof` names the folder in which the files were read, and gives up its database only for that one. The node identifies the folder just before it deletes.
Otherwise the copy opens in the new folder, and is judged there. A mount between that look and the rename is still not seen.

A copy that could not be opened also passed for blank if it had only segments. One function now says what is blank, and it counts those.

**Test.** `a_folder_that_is_mounted_after_the_copy_was_judged_keeps_its_files`. It was not tried with a real mount.
