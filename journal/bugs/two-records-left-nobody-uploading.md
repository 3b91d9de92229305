# With two records of a database, nobody uploaded it

**Found by** the tester of the operator's tools. One node could not reach etcd, and then the active changed. Mail flowed, and a restore had none of the next 40 s.

**Cause.** Each node picks the uploader by its own last record. By the new one it was the node that was cut off, and by that node's old one it was another.

**Fix** (`host/src/archive/partners.rs`). Partners tell each other their records' active and ackers. One that has others than this node has had for 2 s is passed over.

**Tests.** `a_partner_with_another_record_is_passed_over_once_it_has_had_time_to_learn` and `test_another_copy_uploads_for_one_that_missed_a_switchover`.

**Cost.** While records differ, two copies upload. It shares link version 12 with [its sibling](lagging-uploader-stopped-the-archive.md).
