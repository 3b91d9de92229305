# Mail for two addresses was saved and bounced if one copy fitted

**Found by** the tester of clients and connectors.

**How it showed.** An alias filed into a folder and took the last room. The account's name wanted INBOX, and got 552.

**Cause.** A copy that was made for another address counted as the kept one only if it was in INBOX.

**Attempt, undone.** An address that found no room got 250 if the account had just got a copy without `\Deleted`, in any folder. The tester of that fix showed that the only copy could then be in Trash, with the sender told nothing. A bounce beside a saved copy is the lesser harm.

**Still open.** A right fix must weigh all the account's copies before it saves the first.

**Tests.** `test_neither_bounces_if_there_is_room_for_one_copy` is expected to fail. `test_the_name_gets_no_250_for_a_copy_that_only_the_alias_wanted` fails with the attempt.

**Closed in 0.5.0** by [one transaction for all the addresses](../one-transaction-a-delivery.md). The tests now pass.
