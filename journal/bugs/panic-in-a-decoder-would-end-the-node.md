# A panic in SEARCH or FETCH would end the node

**Found by** the review of the design. No message is known to cause one. An app would have taken it to each node in turn.

**Cause.** Only work that never waits could be contained.

**Fix.** SEARCH, FETCH and the building of summaries are contained, but for their calls to the store. A panic closes that connection.

**Cost.** None was measured.

**Test.** `work_that_waits_is_contained_but_for_its_calls_to_the_store` tests the means alone, since no client can cause a panic.
