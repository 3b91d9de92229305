# A sample undid the reserve of a truncated log

**What broke.** A truncated `log` loses its reserved blocks, so the gauge is told to forget them. If a sample of the disk had just topped that reserve up, it then
put its own figure back. The blocks counted as held, and were not reserved again: new mail or another program could take the room that the log needed.

**Found by** reading 5b22b07.

**Cause.** A sample works without the gauge's lock, and stored its results whatever had happened meanwhile.

**Fix.** A sample drops what it found of a copy whose files were forgotten since it began. The next one, which is asked for at once, reserves them from the start.
That also covers a copy that is opened again during a sample.

**Wrong guess.** That forgetting could wait for the sample, as `withdraw` does. A replica must not wait for the disk.

**Cost.** None.

**Test.** `a_log_that_is_truncated_during_a_sample_gets_its_reserve_at_the_next`.
