# A node that was refused for its bare mount point uploaded there once a partner was down

**Found by** the tester of the last fixes. At a cluster's first start the uploader lacked the share, and [was refused](uploads-went-to-a-bare-mount-point.md).
While another node restarted, it uploaded to its mount point all the same. `archive flush` succeeded, and the status stayed clean, with the share empty.

**Cause.** The refusal needed both partners' word at each try, and nothing remembered it. A running session checks only its own folder.

**Fix** (`archive/src/upload/joining.rs`). If a partner finds no archive, and none has ever found this node's, the node notes that in `known-archive`. It then writes no log or page until a partner finds the same archive.

**Cost.** Of two nodes that disagree while the third is down, neither may upload, if the one with the share has never had a partner's word. If the other has begun an archive
in its mount point, an earlier word does not help either: `flush` failed in 13 of 13 such tries. The status says so.

**Test.** `a_node_whose_archive_no_other_finds_uploads_nothing_until_one_does`.

**What the fix missed.** Found by the tester who attacked it. With several databases all nodes begin at once, the one without the share in its mount point. Times within a second passed for the same archive,
so it uploaded there for good in 4 of 15 starts. Now a partner's time must be the very same, and is looked at again after the node has written its own. Two that were begun in the same millisecond [still passed for one](nodes-began-archives-in-the-same-millisecond.md).
On a share without hard links the first uploads may wait a second longer. Tests: `a_node_that_begins_an_archive_while_the_others_begin_another_uploads_nothing`, `a_node_that_knows_no_archive_takes_none_that_the_others_do_not_find`.
