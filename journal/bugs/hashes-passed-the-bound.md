# Password hashes took a small node past its bound on memory

**Found by** sampling each node's memory during `tests/soak`. Nodes with one copy and a cache of 4 MiB passed their 68 MiB in 3 runs of 7, with 73, 83 and 86. An earlier release had reached 108.

**Cause.** In two repeated runs, the largest peaks came in a node's first second, in one or two steps, while the accounts were made. A hash takes 19 MiB, and every node ran four at once.
Sixteen new accounts alone took such a node to 90 MiB.

**Fix** (`login::pool`). A node has one thread for each of its first four copies, and as before one for every two copies beyond eight.

**Cost.** A node with one copy, or none, checks unknown passwords at a quarter of its earlier rate.

**What is left.** Four later peaks of 71 to 73 MiB came amid faults, on nodes with 58 to 83 threads. One was a single step of 26 MiB, which looks like one hash on top of a repair. That is not proven, and the soak was not run again.

**Test.** `test_a_node_with_one_copy_stays_within_its_bound_while_it_hashes_passwords`.
