# Unnamed stand-ins got no time to answer

**Found by** a review of the design, by reading.

**Cause.** A node that the record does not name had 5 s to say what it holds, counted from the claim. A candidate that had waited longer for something else asked it, and went on at once.
And the node of a copy that was no acker was not asked at all, though among three nodes it may have saved log while etcd could not name it.

**Fix.** The 5 s count from the first question to that node. An activation that rests on restarted disks asks the node of every copy that is in reach.

**Cost.** Such a start waits 5 s if that node's `data_dir` hangs.

**Tests.** `an_unnamed_node_gets_its_time_from_the_question` and `among_three_nodes_the_third_is_asked_though_the_record_does_not_name_it`, in the simulator.
