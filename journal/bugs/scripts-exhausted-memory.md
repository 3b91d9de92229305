# A few short messages made a node take gigabytes

**Found by** review: eight messages of 25 bytes, each to 50 details of one account, took 2.3 GB.

**Cause.** A long script outweighed a shard of the cache, so each recipient held its own. Folder names grew to 128 KiB, and were
kept for each recipient. Any number of runs decoded a body at once.

**Fix.** The cache has one shard, and every compiled script counts against the node's bound while anybody holds it
(`a_long_script_is_held_once_and_many_fill_only_their_own_room`). A run's folders and flags are at most 64 KiB (`an_outcome_is_small`), and
count against the node's 256 MiB until they are saved. Two long runs go at once (`filter::turns`), and text that grows as it is decoded costs fuel.

**Cost.** `451` at those bounds. The cache holds 32 MiB of compiled scripts, where it held 4 MiB of source.
