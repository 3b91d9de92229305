# Small files had no deadline, and several writers

**Found by** the review of the design, and the testers of disks and of recovery.

**How it showed.** A node whose data folder hung did not start, and said nothing. A save of `layout` that failed left that file empty, so the folder forgot its level.
On a node whose copies are all on other disks, a lost `owner` file made the data folder new.

**Cause.** The reader had no deadline. Three writers had grown apart, and one emptied its file first. Only a folder `db<N>` showed that a data folder had not been emptied.

**Fix.** `small_file::read` gives up after 30 s, with an error that names the file. A start then logs why it waits, and reads again. `small_file::replace` is atomic, and
`overwrite` serves drafts and files that come in pairs. Clippy forbids the other ways to write. The list of disks counts like a copy's folder.

**Not changed.** The node still waits for a hung data folder. That has its identity, its votes and the list of its disks, so it could only guess them. Its databases fail over, as for a node that is down.

**Cost.** A thread for each read.

**Tests.** `test_owner_files`, and those of `small_file`.
