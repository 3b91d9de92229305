# A zeroed branch of an account that was given up stopped all freeing of space

**Found by** reading the [write-offs](lost-page-of-a-deleted-account-stayed.md). Each round of tidying ended with "the node is not one level below its parent", for good.

**Cause.** A tree that the directory or the graveyard has lost is met by no walk, so its lost pages are zeroed. But the list of drafts may still lead into it, and zeros are a leaf.

**Fix** (`value::forget_drafts_near`). Before such a page is zeroed, the drafts of a tree that has it as a branch are taken off the list.

**Test.** `space_is_freed_after_a_given_up_account_has_had_an_upload_under_a_lost_branch`.

**Cost.** Those drafts stay allocated, with the rest of their tree.
