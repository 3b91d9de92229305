# Read-back on one copy, two, or all

**Problem.** Each copy reads back all that it wrote before that log is recycled. That was 89 of the 110 kB read for an
operation of the basic mix. One reader is enough to save a page that all three copies lost.

**Built:** in `7a19b65` each stretch of 64 pages is read by one copy. A copy reads everything if it has been untrusted,
or has missed a peer, within the last lap of its ring, or if its disk has ever lied. The prototype leaves out two things
that the product would need: word from the reader that it did read, and an alarm when another node's disk lies. So it
shows the most that can be gained. The runs used a filter with the same effect on a healthy cluster.

| readers | kB read back | reads | operations per core-second | share of the CPU in reading threads |
|---|--:|--:|--:|--:|
| **three** | 57, 58 | 0.51 | 768, 826 | 12.3% |
| two (interpolated) | 39 | 0.35 | | 9.8% |
| one | 20, 20 | 0.19 | 790, 944 | 7.4% |

The machine was busy, so the profile is the better guide: one reader saves about 5% of the CPU, and two save half of that.
That was before packed bodies and io_uring. With them, a pair of runs gave 1,958 for three readers and 1,769 for one,
and the profiles differ by about 2%. No byte less is written, and writing is what fills the disk.

**What it costs.** At the fleet's peak, read-back comes about 9 minutes after the write. The scrubber takes nearly 7 days
for a full server, so on average it comes after more than 3.

| a write is lost on | three readers | two | one |
|---|---|---|---|
| one copy | 9 minutes | 1 in 3 waits for the scrubber | 2 in 3 do |
| two copies | 9 minutes | 9 minutes, given the alarm | 1 in 3 leaves a single good copy for days |
| all three | rebuilt from the log | the same, if a reader lives to read | the same |

Reading a sample is weaker again: a page that all three lost, and that is not in the sample, is gone.

**Chosen: all three.** Copies write the same pages at the same time, so losing the same write twice is what this
product is built for. With one reader, a disk that dies in the following days then takes mail with it. Two readers
avoid that, but 1 to 3% does not pay for making one node's recycling depend on another's word.

The scenario `a_write_that_any_two_copies_lost_is_repaired_before_its_log_is_recycled` holds this. The prototype fails it.
