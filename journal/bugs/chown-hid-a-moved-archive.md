# A `chown` made the nodes refuse a moved archive, or take the old one

**Found by** the tester of the last fixes. It was a new bug of [that fix](uploads-went-to-a-bare-mount-point.md). After a `chown -R` or a backup by hard links
during a move of the archive's folder, all nodes refused the new volume. Without the mount they uploaded to the old files, and `user salvage` gave up mail that the real archive had.

**Cause.** The copy whose description had the later ctime was taken for the later copy. Any change to a file's owner, mode or links raises that too.

**Fix** (`archive/src/beginning.rs`). No times are compared. When a node first sees a folder, known by the inode and time of birth of `histories/`, it writes an empty object
with a random name there, and notes both. It refuses another folder unless that has the object. A later copy has it, and the original lacks it. Where inodes change at each mount,
that only adds an object. Every node looks every 30 s.

**Beside it,** found by the developer, by reading: a copy that was mounted under a running session lacked the log since it was made, and nobody noticed for up to an hour. Now the session starts again.

**Wrong guesses.** The time of birth alone would do, but NFS 3 has none. And a node must write its object in the first folder too: else one that was added after the move takes the old files for a new copy.

**Cost.** `known-archive` has more fields, and a folder gets `<cluster>/visits/`, with an empty file for each node and move. A copy that was made before a node first saw the folder, and not brought up to date,
needs the operator's [word](../../docs/operating/archive.md#beginning-anew). So does one that leaves those files out. A clone of the whole volume keeps its inodes, and is not told from the original.

**Tests.** `a_backup_by_hard_links_does_not_make_the_old_files_pass_for_the_later_copy`, `a_copy_that_is_mounted_under_a_session_gets_the_log_that_it_lacks`.

**What the fix missed.** Found by the tester who attacked it. An object that was deleted, as by a clean-up of empty files, was not written again, so the next copy was refused.
Now each look replaces it, for one more `stat`. Test: `a_copy_is_taken_though_the_folders_empty_files_were_once_deleted`.
Earlier releases wrote none. So if the first start after an upgrade finds only the old files, it takes those, and then the real archive needs the operator's word. That is a known issue.
