# Salvage needed pages that hold no mail

**Found by** a review. With the last leaf of a mailbox lost, salvage exported nothing. With the leaf of a folder's marks lost, it gave up
that folder, or everything if the folder had been migrated.

**Cause.** It asked for subscriptions with the folders, and listed messages by their marks.

**Fix.** It goes on without the subscriptions, and says so (`test_a_lost_leaf_of_subscriptions_costs_no_other_mail`). Without the marks, it
walks the entries (`salvage_lists_a_folder_whose_marks_are_lost`). It reads no list of keywords.

**Cost.** A field in a query.
