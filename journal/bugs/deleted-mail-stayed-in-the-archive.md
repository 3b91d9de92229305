# Deleted mail stayed in the archive without bound

**Found by** the tester of the archive.

**What broke.** 124 days after `user delete`, all of the account's mail was still in a pack. And a killed uploader's half-written file was never removed.

**Cause.** A pack stayed in use while half of it was live. No listing shows a folder's unfinished files.

**Fix.** After each pruning, the pages that no remaining page set names are overwritten with zeros inside their packs. A pack keeps its name, its size and its other blocks,
so earlier releases read it too. The new version is read back. If it stays wrong, the pack counts as damaged, and a new page set is taken.
The timelines from before a forcing are pruned too, and so are unfinished files.

**Tried first.** Replacing a pack once it was older than `keep_days`. The old pack then had to stay for `keep_days` more, for the earlier sets, so deleted mail stayed twice as long as promised.

**Cost.** At worst, when every pack gets an outdated page every day, one upload and two reads of each database a day (calculated). The first fix cost that once in `keep_days`.
Packs are no longer written only once, so storage that spoils a write five times running can spoil older restore points.

**Other histories and `set-aside/`** are not pruned. A restore to an earlier time leaves the later mail only in the old history, and a copy of the cluster may have confirmed
what was set aside. No node can know that this mail is unwanted. At first nothing showed them, and the manual had the operator delete folders by hand.
Now the status counts them, `archive remnants` lists them, and `archive discard` destroys one, after the checks that the manual lists. That costs each node a few requests every two minutes.
`test_whose_archive` shows both kinds.

**Tests.** `an_outdated_page_leaves_its_pack_as_soon_as_no_kept_time_needs_it`, `a_forcing_does_not_prolong_the_life_of_older_points`, `what_a_killed_uploader_left_in_a_folder_is_removed`.
