# Vouching skipped a lone copy's stand-ins

**Found by** the tester of the core. A copy served alone after `site gone`. Its disk forgot three messages in a power cut, and its two stand-ins were not up yet.
`site gone --accept-data-loss`, which every such restart needs for the votes, went on without that mail and said nothing.

**Cause.** An operator's word lifts the wait for silent stand-ins. That was argued for a pair of copies, where a loss takes two forgetful disks. A lone copy is one disk.

**Fix.** Such a copy waits until one of its stand-ins has answered, whatever the operator vouches for. Each commit is on both, or etcd has a note of it. The command then names the nodes that are down.

**Cost.** If both stand-ins are lost, the database must be forced.

**Test.** `an_operators_word_does_not_let_it_go_on_without_any_stand_in`, in the simulator.
