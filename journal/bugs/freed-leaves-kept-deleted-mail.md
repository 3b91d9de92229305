# Freed leaves kept deleted mail

**Found by** reading [the erasing of mail](../erasing.md) against its manual page, which said that small messages are zeroed with the expunge.
After an expunge of 300 such messages, the subjects of 95 were still in every copy's `pages`. An account that was deleted after an expunge left 136 of 600.

**Cause.** A cell was zeroed as it was removed, but three paths free a node without removing its cells: a leaf that runs empty, a merge, and a
root that takes over its only child. The last two leave a copy of live entries, which a later expunge or deletion never sees. Only the next round over the free pages took them.

**Fix.** Those paths zero the node as they free it. That is 32 bytes of log and one page write. The step's meter counts it, so the backlog stays bounded.

**Test.** `no_page_keeps_an_entry_that_was_deleted_or_has_moved`, in the tree.
