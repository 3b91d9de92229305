# One account could take all the room for replies, and for relayed calls

**What broke.** Its large reads made the neighbours' queries queue behind them. In a partial partition, its calls could fill a relaying node,
so that the neighbours got "try again". **Found** by reading [the fix for waiting calls](flood-got-the-neighbours-refused.md).

**Cause.** Both budgets were for all accounts together.

**Fix.** The same rule: an account may hold only as much as is still free.

**Cost.** One account alone has half of what it had: 16 MiB of replies that await their proof, and 512 calls or 32 MiB at a relaying node.

**Tests.** `large_reads_of_one_account_leave_room_for_its_neighbours_reply`, `one_account_leaves_room_for_its_neighbour_and_its_operator`.
