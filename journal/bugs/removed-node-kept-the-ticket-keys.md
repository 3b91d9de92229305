# A removed node kept the keys of TLS tickets

**Found by** review.

**What broke.** For an hour after a removal, new tickets were sealed with a key that the removed host had. For three hours it could pose as the server to a client that resumed.

**Cause.** Keys were replaced only by age.

**Fix.** A node forgets all keys when it hears of a removal. From level 5 on a list of keys ends with the count of removals, and is taken only at the same count. So a node that has not heard yet neither brings the old keys back nor passes the new ones on.

**Cost.** Every client makes one full handshake after a removal.

**Left.** A client cannot know of the removal, so it may offer an earlier ticket for up to two hours.

**Tests.** `test_a_removal_ends_the_ticket_keys_that_the_removed_node_had`.
