# The order to erase a deleted account's events was forgotten

**Found by** the testers of storage and of known weaknesses.

**What broke.** A node that was down at a deletion kept the account's events, and the next owner's history showed them. It took only one of these on the node that had taken the deletion: a restart just after it, a read error at a start, or a new disk.

**Cause.** That node alone kept the order. It saved it up to a second after the answer, and took a file that it could not read for an empty one.

**Fix.** Two more nodes keep and carry out the order, and the answer waits until two disks have it. A file that cannot be read is tried again, and never overwritten. The history hides what any node still has an order for.

The other keepers get the deletion's time, not its age. One that was paused would otherwise date it too late, and erase the next owner's events.

**Cost.** A deletion waits for one more sync, 3 s at most. Each node may get an order three times. While a node is down, each deletion rewrites the list of orders, which holds up to 100,000.

**Left.** A node that dies between the deletion's commit and its answer leaves no order. The operator then has no answer, and repeating the deletion gives the order. To close that, the account's database would have to keep the order in the deleting transaction.

**Tests.** `test_owed_erasures.py`.
