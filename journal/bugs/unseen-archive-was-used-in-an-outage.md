# A node that was refused for its bare mount point uploaded there once a partner was down

**Found by** the tester of the last fixes, in session 3. At a cluster's first start the uploader lacked the share, and [was refused](uploads-went-to-a-bare-mount-point.md).
While another node restarted, it uploaded to its mount point all the same. `archive flush` succeeded, and the status stayed clean, with the share empty.

**Cause.** The refusal needed both partners' word at each try, and nothing remembered it. A running session checks only its own folder.

**Fix** (`archive/src/upload/joining.rs`). If a partner finds no archive, and none has ever found this node's, the node notes that in `known-archive`. It then writes no log or page until a partner finds the same archive.

**Cost.** Of two nodes that disagree while the third is down, neither may upload, if the one with the share has never had a partner's word. The status says so.

**Test.** `a_node_whose_archive_no_other_finds_uploads_nothing_until_one_does`.
