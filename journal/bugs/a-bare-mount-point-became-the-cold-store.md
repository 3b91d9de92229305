# A node without the mount made its own disk the cold store

**Found by** the tester of cold mail. After `archive begin --anew`, such a node marked its mount point and freed pages. The real store had 2 of 5 objects, and the status was OK.
A routine `cold verify` did the same, and so could the first use of a new URL.

**Cause.** Only a note in the archive told an unmounted store from a new one, and one node decided alone.

**Fix.** etcd remembers the mark too. A folder is marked only if most running nodes see a probe in it, and `cold verify` marks it through one node. The status warns if nodes see different marks.
A walk frees no page, and ends no check, if the mark has changed since it began.

**Cost.** A store's first use needs etcd and two nodes that have its URL.

**Test.** Three in `test_cold_mail_mounts`: for a new archive, for a check, and for a new URL.
