# Uploads went to a bare mount point, and `flush` succeeded

**Found by** the developer, by reading [the last fix](restart-forgot-the-archive.md). All nodes started without the archive's mount, or lost it together. They began
a new archive on their own disks, and `archive flush` said that all was safe. And a crash while they wrote `known-archive` could make them forget the real one.
The tester of the operator's tools found two siblings. A share that came back under running nodes was left with a hole in its log. And if a cluster first started without the share,
the archive in the mount point passed for the real one ever after, so `--accept-data-loss` gave up mail that the share had.

**Cause.** Only giving mail up asked whether the archive was the known one, and any older one replaced that. The file was rewritten in place, by all nodes at the moment when the archive went.

**Fix** (`archive/src/beginning.rs`). A node that knows an archive writes nothing to a folder without `histories/`, nor to one whose history began at another time than the known one.
It tells nodes that have forgotten, which then begin none either. Nodes that begin at once agree on the time. Every node looks for the archive until it knows it. The file is replaced by a rename, and a failed write is repeated.

**Three gaps in that fix,** found by the tester who attacked it.

- After a move to a new volume, the old files under the mount point had the same beginning. They took uploads, which left a hole, and let mail be given up.
  A node now [refuses them](chown-hid-a-moved-archive.md), unless it never saw the copy.
- A node with a new disk took an older archive in its mount point, since the older won. In a folder, a partner that has an archive must now have the same.
- At a cluster's first start, the one node without the share could begin the archive in its mount point, and `flush` succeeded. If both partners still find none afterwards, it now uploads nothing, and says so, [also once one of them is down](unseen-archive-was-used-in-an-outage.md).

**Tests.** `the_files_that_a_move_left_under_the_mount_point_do_not_pass_for_the_archive`, `a_node_that_knows_no_archive_takes_none_that_the_others_do_not_find`,
`test_no_archive_is_begun_in_a_bare_mount_point_until_the_operator_says_so`, `nothing_is_written_to_a_bare_mount_point_nor_to_an_archive_that_was_begun_there`,
`an_older_archive_in_the_mount_point_does_not_pass_for_the_known_one`, `nodes_that_begin_at_once_agree_on_the_time`,
`lost_descriptions_are_written_again_and_pass_with_every_node`, `the_old_file_stays_whole_until_the_new_one_is`.

**Cost.** A folder that was really emptied is not filled again until the operator [says so](../../docs/operating/archive.md#beginning-anew). So it is with going back from a copy to its original. Each look at the description takes one more `stat`. If the nodes of a new cluster describe it
at the same moment, on a share without hard links and with times that are over a second apart, some may need that word too. Nodes that have never seen the real archive under this release cannot know of it.
Expected to fail: `a_node_that_has_noted_no_archive_begins_none_in_its_mount_point`.
A folder that an earlier release has filled again needs that word too, as the tester of upgrades found: that release filled a bare mount point in the same way, and noted neither.
Expected to fail: `an_emptied_folder_that_an_earlier_release_filled_again_is_written_to`.
