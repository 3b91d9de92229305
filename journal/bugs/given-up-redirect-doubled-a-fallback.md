# A redirect that is given up doubles mail for two addresses

**Found by** the tester of clients and connectors.

**How it showed.** The account's name kept the message. Its alias filed into a missing folder and redirected, so it fell back to the name's copy. When the relay finally refused, INBOX got the message again.

**Cause.** The outbox takes a redirect that is queued without a filing for the only copy. Redirects are handed to another address's filing by the folders that the scripts want, before any fallback is known.

**Still open.** No fix was built. The call that queues a redirect cannot say that a copy exists, so that takes a new field in the calls between nodes. Handing all redirects to the first address would count on a copy that may yet be refused.

**Test.** `test_a_redirect_that_is_given_up_adds_no_copy_to_the_one_that_both_fell_back_to` is expected to fail.

**Closed in 0.5.0** by [one transaction for all the addresses](../one-transaction-a-delivery.md). The tests now pass.
