# One tick passed for a cluster that never goes quiet

**Found by** the simulator: `cluster`, seed 27,000,991, on ca4d6e9. The product is unchanged.

**Cause.** The check wants ten quiet seconds within thirty. An active looks for abandoned uploads once, 31 s after it began to serve. That one tick came
9.9 s after the last sweep of a disk that had lied, and 9.99 s before the deadline.

**Fix** (`sim::cluster::ending`). If that very tick is all that happened in the last ten seconds, the run goes on. The ten quiet seconds must then follow it, with
no second exception. Runs that passed before are the same, event for event.

**Test.** That seed. There is no scripted one.

**Wrong guess.** That the second read-back of the repairs came too late.
