# One script stalled a whole node

**Found by** review. A user's script held every thread of a node for 8 to 87 s, and its databases failed over. A stranger's
message did it for seconds through an ordinary `body` rule.

**Cause.** Some work cost no fuel: finding the body, unfolding `Delivered-To`, matching lines with 100 boundaries. Runs on the runtime's
threads followed one another without yielding, one for each detail, and nothing bounded the runs on other threads.

**Fix.** That work is done once or charged, as are long field names and unfinished encoded words (`work_on_a_hostile_message_is_charged`).
Fuel is no longer the only defence: an account has one turn at a time, a short run yields, and long work shares two threads
(`filter::turns`, with its tests). So does compiling, for ManageSieve too. Who waits too long gets `451`, and never goes unfiltered.

**Cost.** A node runs two long scripts at once, where it ran any number. A `body` rule on more than 64 KiB always changes threads. Not measured.
