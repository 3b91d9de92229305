# A node with a restore's plan waited for copies that had moved

**Found by** the tester of backups, by reading. A test confirmed it.

**What broke.** A node was replaced with an empty disk and `restore.json`, after both other copies of one of its databases had moved. Its copy never opened.

**Cause.** It asked only the database's first nodes whether the restore had ended.

**Fix.** It asks the present holders too, at no cost.

**Test.** `test_a_disk_returns_with_only_its_plan_after_both_other_copies_have_moved`.
