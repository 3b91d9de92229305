# A stray root closed a copy for good

**What broke.** If a misdirected write put another database's root on a copy's only usable root, the copy refused to open
until an operator deleted it. A copy has just one root until its first checkpoint, so one lie was enough. A node with
one copy exited.

**Found by** review, against trap 10 of the prior art.

**Cause.** A foreign root was taken to mean a foreign copy.

**Fix.** Salvage treats it as damage if another of the copy's files starts with this database's identity. A copy that is
foreign throughout is still refused, and left as it is.

**Tests.** `a_stray_root_among_our_own_files_is_salvaged` and `a_foreign_copy_is_left_alone_however_little_of_it_there_is`,
in `crates/store/tests/store/bad_files.rs`.
