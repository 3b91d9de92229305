# The log is one ring file

**Problem.** The log must be recycled, must notice an old lap, and should keep as much history as
it may, since an old image plus the log can rebuild a page that every copy lost. Decided on paper.

**Options.**

- *Segment files, renamed for reuse.* The space adapts to need. But which file holds which part of the
  log is then more state that a disk can lose, and the block layer would need renames and their faults.
- *Segments in one file, with a table in the root.* If the newest root is lost, the one before does not
  know where the newer segments went.
- *A ring:* position `p` lies at byte `p % size`. No table at all.

**Chosen: the ring.** Every record names its own position, so an old lap and a misplaced write are
recognised without context, and any record can be read by its position alone. A record is overwritten
only when the size cap forces it, which is the longest that the recycling rule allows. The price is
that a busy copy always ends up using its whole ring, and that the first lap extends the file, which
makes its syncs slower.

**One record is one transaction**, so atomicity needs no begin and end marks. Large values go in as
several transactions.

**No padding.** A group commit rewrites the block that the last one ended in, with the same bytes in
front. So the log is the same byte stream on every copy, however each one batched its writes. This
assumes that a power cut leaves each 512-byte sector old or new. If it does not, the result is a
hole, which is noticed like any other.

**Recovery reads on past the first break.** Records beyond a hole prove that the log went on, and how
far it was committed. They can also fill a hole in another copy's log. So a write that fills a hole
reads its last block first, rather than padding it with zeros and destroying the record behind.

**The root holds no hash for the oldest retained record.** The plan was to store the chain hash and
the map's digest at the cut. A first version did, for 16 boundaries; then the root spanned two
sectors, an honest power cut could tear it, and the simulation saw a sound disk accused. The root now
holds them for its checkpoint only, and bare positions for the rest. Nothing is lost by that: each
record carries its own digest and checksum, and an epoch and a position name one record, so the map's
table of epochs tells a true old record from one of a tail that was cut.
