# An older copy of the archive passed on a node that was added since

**Found by** the tester of the operator's tools.

**What broke.** Older files appeared at the archive's URL. A node that had been added since wrote into them, and `archive flush` and the status said that all was well.

**Cause.** A node recognises an older copy by its own marks. This copy had none of that node's, which counted as no evidence.

**Fix.** A node that has saved marks, and finds neither them nor the object that repeats their number, takes the archive for an older copy. The tester of these fixes then found that marks from before an `archive resume` passed too, so those count as absent.

**Cost.** If both objects are really lost, uploads wait for `candor archive resume`.

**Tests.** `a_copy_from_before_a_nodes_first_marks_does_not_pass_for_the_archive`, and the test after it.
