# A deleted account's events stayed if the deletion's answer was lost

**Found by** reading the fix for owed erasures.

**How it showed.** The node that took `user delete` died before the commit. The account was gone, and its events stayed.

**Cause.** The order to erase was given only after the answer.

**Fix.** Three nodes first get a pending order with the account's id. Each looks once a second whether that account is gone, and then erases. They give up if it still exists after ten minutes.
If the address already has a new account, they erase only what came before the pending order.

**Cost.** A deletion takes one more read, and one more round of saves. Before `upgrade finish`, pending orders are kept only in memory.

**Tests.** `test_events_are_erased_though_the_node_that_took_the_deletion_never_heard_its_answer`.
