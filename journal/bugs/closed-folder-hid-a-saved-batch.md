# A closed folder hid that a batch was saved

**What broke.** While a migration had the selected folder closed, a MULTIAPPEND to another got `NO` and was saved, on every
retry. **Found** by a review.

**Cause.** Each reply brings the selected folder's news, and a closed folder refuses that. A short change is undone with its
reply. A long one has been committed by then.

**Fix.** An answer that comes from a receipt goes without news if the folder is closed. It cost nothing.

**Test.** `a_long_change_is_confirmed_though_the_watched_folder_is_closed`.
