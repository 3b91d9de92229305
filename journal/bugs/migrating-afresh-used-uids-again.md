# Migrating afresh used UIDs again

**Found by** a review, following the guide: `--replace`, or deleting the account and starting again. Apps never saw the mail that got
those UIDs.

**Cause.** A folder that was filled afresh took the source's UIDVALIDITY again, whatever Candor had given out under it. Deleting or
renaming the folder led to the same.

**Fix.** The account remembers such a value as *spent* (`past_transfers`), and its address does after a deletion (`former`). `Begin`
then gives the folder a fresh one, and the report says so. A value is also spent if the source's UIDs have changed their meaning, or if
the folder is replaced or its account deleted after a forced activation
(`cut_over::a_folder_that_gave_out_uids_is_never_filled_afresh_under_the_same_validity`). Only keeping UIDNEXT would not do: the source
gives the same UIDs to its late mail. Spending every value at a deletion would make each trial cost all users a download.

**A miss.** The first fix forgot a folder that is deleted after a forced activation (`a_validity_from_before_a_forced_activation_does_not_come_back`).

**Cost.** Apps fetch such a folder again. A trailing field in the folder's record, and changed calls. Deleting an account reads its
folders' records. Older data stays readable, but what an earlier build deleted is not remembered: [forgotten-migrations-used-uids-again.md](forgotten-migrations-used-uids-again.md).
