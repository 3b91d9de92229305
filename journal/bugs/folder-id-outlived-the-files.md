# A data folder's id vouched for files that were not there

**What broke.** The id was read once, at the node's start, and stood for every copy in the folder.

- With `db<N>` gone from the active and its acker, both folders were still the recorded ones. The stale third copy won,
  and the mail of the last seconds was lost.
- A disk that was mounted over a running node's bare mount point was used under the mount point's id. The next boot
  with the disks then waited for good, and the next boot without them went on without the newest mail. Another node's
  disk was used just the same.
- A folder that was emptied under a running node filled again, but had no `owner`. Two such were new at the next boot.

**Found** by `test_data_folders`.

**Fix.** A recorded copy with an empty log counts as replaced, and the active and an acker may not both be. Each opening
of a copy asks which folder lies at the path. Another one is claimed as at a start, and a missing `owner` is written again.
