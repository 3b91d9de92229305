# Three traces of a commit did not count

**Found by** the tester of the core, a search for chance failures, and the list of known bugs. All three disks went back, and the database went on without confirmed mail, although something outside them showed the loss.

**Cause.** A clean stop only ever shortened a wait. The archive was asked only if two nodes were silent. And a stand-in that still had the record which opens the published epoch made the log look as if it reached that epoch.

**Fix.** `rule::known_commit` takes every trace, for an activation and for a forcing's preview alike. The archive is asked whenever the nodes are.
If the active, both its ackers and the active's own files lack the published epoch, a stand-in's records of it are no evidence of where it ends.

**Cost.** A start after a power cut or a stop of all nodes waits for the archive's answer, and for 5 s if there is none.

**What is left.** An archive that is down for those 5 s is no witness, since no mail may wait for it. Nor is it asked when a deposed active that has kept running takes an old disk back as its acker, after etcd has gone back unseen.

**Tests.** `known_commits`, in the simulator.
