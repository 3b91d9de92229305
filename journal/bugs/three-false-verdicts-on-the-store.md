# Three false verdicts of the store's simulation

**Found by** fresh seeds of `store`, on 509fc70. Each was traced request by request there, and passes there with the checker mended. The store is unchanged.

- **7000202, "the store itself left page 82 wrong".** The disk lost applied log, and the copy followed that log again, writing the page's older versions. After the next crash it
  started from a later checkpoint, so the page was stale, though the ledger rightly had no lie about it. The full check finds it. The audit now knows pages beyond a lost tail, as the other checks did.
- **7011557, "false alarm: Missing".** A checkpoint that only made room in the ring listed the page as pending, and a crash followed. The page really was out of date, and the disk was not blamed.
  The checker now notes such checkpoints.
- **7011278, "false alarm: Root is beyond use".** The first root was misdirected within its own file. A power cut took that write, and so the ledger's entry, but left the file long and blank. The disk had lied.
  The checker now looks at the ledger before a crash in recovery too.

Reading a bad map again has since shifted the first two seeds. The third is a test in `sim/tests/store.rs`.
