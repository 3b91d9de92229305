# An older build let suspended users in

**What broke.** A build from before suspensions opened a data folder of format 3 without a word. It let suspended users in, and
dropped suspensions and app passwords for good when it next wrote their listing.

**Found by** review. The journal admitted it.

**Cause.** They were added without raising the format. The link version keeps such a build from its peers, but not from the
disks when all nodes go back to it.

**Fix.** The `layout` file ends in words that those builds take for another layout, so they print them, change nothing and exit.
A file without them is still accepted, and written again at the start.

**Cost.** There is no going back to any earlier release on the same folders. A folder whose `layout` is lost, or that a restore has
just made, is open to them until this build has served it.

**Test.** `an_older_builds_folder_is_taken_and_then_closed_to_it`.
