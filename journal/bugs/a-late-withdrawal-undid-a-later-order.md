# An interrupted withdrawal undid the opposite order

**Found by** the tester of clients.

**How it showed.** A short partition held back the changes of `message reinstate`. The operator gave up and ran `message withdraw`, which succeeded. Then 4 to 17 of 300 copies were back in their folders. The other way round, up to 61 went from sight.

**Cause.** Those changes ran however late they came. The later order wrote nothing in an account that was already as it wanted, so nothing overtook them.

**Fix.** An order first commits a fence in each database that it searches. A withdrawal or reinstatement that has not seen the last fence goes back to its sender, like any [late change](../late-changes.md).
They were not simply marked as destructive. Such a change is sent only within 0.1 s of a packet from the operator, which comes once a second, so a large withdrawal would mostly wait.

**Cost.** One commit in each database that may have the message.

**Left.** If the node has not seen the operator leave, the order goes on for up to 1.5 s after the operator's last packet.

**Tests.** `a_fence_overtakes_an_earlier_orders_withdrawal_even_if_that_was_confirmed`. The tester's 80 rounds with a partition passed.
