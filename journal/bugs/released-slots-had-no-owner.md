# Released slots had no owner

**Fault.** A repair cancels an inflow at its target alone. If the source released it in that moment, and that mover died, nobody served those slots.
Their mail got "try again" until the next repair. Nothing was lost, since the source keeps the accounts.

**A wrong guess.** Seed 5494 of `growth` showed this, and the simulator got a mover that always repaired after 5 s. The product had no such mover.
Its next try needed the order to grow, which a restored etcd could lack, and an answer from every database.

| Option | Outcome |
|---|---|
| Save the order to grow on the nodes | Built too, so that a growth ends: `test_a_growth_goes_on_after_a_restore_of_etcd`. But any one silent database would still hold the slots up |
| The source's node repairs once the target's table has stood still for 2 s, or for 15 s with an inflow | 2 of 2,000 seeds failed: a call gives up after 10 s |
| **It tries after 2 s without progress on those slots, and then after 15 s** | Built. The long second wait keeps two repairs from cancelling each other for ever |

**Cost.** While a source keeps accounts that have left, it reads their targets' tables every 2 s.

**Tests.** The simulator runs the node's own function, and has no successor. One seed in five cancels an inflow just before its release, and then stops all movers.
Without the fix, 4 of the first 20 seeds failed. No test makes real processes die at that moment.
