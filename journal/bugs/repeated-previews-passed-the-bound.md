# Repeated previews passed the bound on memory

**Found by** the tester of the log and of memory.

**What broke.** Stalled FETCHes that named PREVIEW a hundred times took memory that no budget counted.

**Cause.** Each item held its own copy of the part's description, which a message can make large.

**Fix.** PREVIEW is answered once, like every other item that has no arguments.

**Cost.** None.

**Tests.** `a_preview_is_made_once_however_often_it_is_asked_for`.
