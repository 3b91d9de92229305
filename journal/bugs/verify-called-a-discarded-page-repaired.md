# `verify` called a discarded page repaired

**What broke.** All copies lost a page of an unfinished upload. The active [discarded the upload](lost-page-of-an-abandoned-upload.md) while `verify` ran, and `verify` counted the page as repaired.

**Cause.** It called each bad page repaired that was no longer pending. A page that is freed and written anew is not pending either.

**Fix** (`replica/chores.rs`). The store says when a bad page is overwritten before any repair. `verify` never counts that as repaired. If the copy had
found no source for it, it counts as unrepairable, as a slightly earlier check would have it. Otherwise it does not count as bad, as in a slightly later check. `candor incidents` has it either way.

**Wrong guess.** That the event was enough. The chore looked at the page before the event was told, so it now waits for untold events.

**Test.** `verify_calls_no_page_repaired_that_went_with_its_upload` starts the check at each tick between the loss and the discarding.
