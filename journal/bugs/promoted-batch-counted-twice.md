# A batch that outlasted another long change counted twice

**Found by** the tester of the fixes to long changes.

**What broke.** Mail that fitted the quota waited until a MULTIAPPEND had ended.

**Cause.** When the batch took the first change's place, its whole size was booked again.

**Fix.** Only what it has still to add is booked.

**Cost.** None.

**Tests.** `a_second_change_holds_its_folder_and_its_room_and_outlasts_the_first`.
