# A joining copy was kept empty

**Found by** the simulator's fresh seeds (`moving`, 2027015850 and 2027017478, which now take another course). A move never ended.

**Cause.** After a restore, the record could still name the folder of a node that had no copy. When a copy later moved there, the active took it for [an emptied one](emptied-copy-passed-for-a-witness.md), and held its log back until it was admitted.
But only the three copies are ever admitted.

**Fix.** Only those are held back. And the beginning of a move drops the entries of other nodes. It costs nothing.

**Test.** `a_copy_moves_to_an_empty_node_whose_folder_the_record_still_names`, which puts such an entry into the record itself.
