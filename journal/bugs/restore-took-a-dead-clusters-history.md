# A restore took a dead cluster's history

**Found by** a review of 509fc70.

**What broke.** After a disaster, a plain restore lacked all mail since the first restore, if the old hosts had had power for a
moment or one of their clocks had been ahead. A rehearsal of one database could win too.

**Cause.** The older history won if any of its segments had a later time than the newer one's start, and lost otherwise.

**Fix.** `read::choice` asks which has changes that the other lacks, by position, in every database. Times count only where the
cluster's clock and the archive's agree. A history that left a database out never wins. What stays unclear is put to the operator.

**Tests.** `crates/archive/src/tests/histories.rs`.

**Cost.** With several histories, about twenty requests for each database, and `--history` is needed more often. In older archives
an election looks like a change, so the restore asks.
