# The status called a new cold store checked, and the old one needless, too soon

**Found by** the tester of cold mail. Amid the restarts for a new URL it said so with 0 of 5 objects in the new store. The tester also suspected that copied objects got no settling time, which was so.

**Cause.** The status joined all nodes' holders with each active's check of its own holders. A copied object was read back only at once, when a cache may answer.

**Fix.** No check counts while the nodes have different stores, and the status says that they do. With a former holder, a check that has copied anything is repeated after the settling time, and only then may that holder go.

**Cost.** Replacing a holder takes a day longer by default, and reads the objects once more.

**Test.** `test_no_check_counts_while_the_nodes_have_different_stores`, and `test_a_former_holder_is_needed_until_the_new_one_has_kept_its_objects_for_the_settling_time`.
