# A restore broke off at a special use

**Found by** the tester of the fixes to restores. Before `upgrade finish`, `user restore` exited with 1 at the same place in every run, and scripts never came back.

**Cause.** At format level 4 a folder cannot lose the use that its name gives it. The restore took that refusal for the end of the run.

**Fix.** It names the folder among what was not restored, goes on, and exits with 3.

**Cost.** None.

**Test.** `test_restore_gaps.BeforeTheFinish`.
