# Three tests failed on a disk that others were filling

**Found by** CI.

**What broke.** Both tests of dozing links waited in vain for the links to doze. A test of kept log did not find the segment that it meant to damage.

**Cause.** The suite's disk was nearly full. A passive tells its active whenever its room changes by a step, and the steps are finer on a fuller disk, so other tests' writes kept the links awake. A shared disk of 17 GB whose use changed by 2 GB each second made both tests fail. The nodes of the third test logged that they gave up their oldest spare log, as they must when under a twentieth of the disk is free.

**Fix.** Each node of the dozing tests has a file system of its own, and both pass beside that changing disk. CONTRIBUTING.md says how much room the suite needs.
On a disk with 4% free, six tests of spare log failed. Three of them now have file systems of their own, and pass there.
The other three run alone, when no test fills the disk. They time a repair on a real disk, so they stay on it.

**Cost.** None: the product is unchanged.

**Tests.** `test_dozing_links`, `test_kept_log.Scrubbed` and `test_log_is_kept_through_an_outage_*`, with the same assertions.
