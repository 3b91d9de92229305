# A slow run gave the test's disk a liar's name

**Found by** a full run of the suite, and traced by the second reader of the tests.

**What broke.** `test_bits_flipped_in_reads` could not make its victim the active at the end: "the disk of node 1 keeps lying".

**Cause.** Lies that are found within 5 s are one episode, and the third episode names the disk. These tests lie for about ten seconds, and longer on a busy machine.
In one run of the nine tests of that class, six reached two episodes. With pauses between the writes, the test failed in just that way.

**Fix.** If a switchover is refused for that reason, and the disk's ledger shows that it did lie, the tests on lying mounts clear its name and restart its node, as the tests on block devices already did.
A disk that has not lied and is named still fails the test. The slowed test passes.

**Cost.** None: the product is unchanged.

**Tests.** `test_outside_lies`, with the same assertions.
