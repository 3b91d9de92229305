# Folders under an absent volume were deleted

**Found by** a review. In the `fs` layout, `Archive` was an empty mount point. The pass named it as left out, deleted `Archive/2019`
here, and succeeded.

**Cause.** Only the directory's own name was passed over.

**Fix.** So are the names under it (`the_folders_under_a_volume_that_is_away_stay_too`).

**Cost.** A folder that was really deleted stays for as long as its parent is an empty directory.
