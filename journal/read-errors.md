# Read errors

**Problem.** Three failed reads at the first log write after a restart made a copy zero its own committed tail. The writer
read the block that the log ended in, and reasoned that "what an unreadable block held is lost already". With one other
disk emptied, mail was gone. The simulator had not seen it: it gave read errors only to the disk whose turn it was to lie.

**Rule.** A read error never shows that bytes are gone. An audit found six places that assumed so:

| place | was | is |
|---|---|---|
| The first block of a log write | Read, or else zeros | From memory, which keeps that block's older bytes. No read at all |
| Its last block, before records beyond a hole | Read, or else zeros | Waits for a good read, or for the records that fill it |
| Both ends of a mend | Read, or else zeros | Memory, the mend before, or the disk; or else that block is left |
| Recovery, after 20 s of errors | Answered in a failover like a sound copy, replaced its root and map, and never read again | Says that it could not read, saves nothing, and opens again every 10 s until a leader has all commits |
| A peer asks for records | "I lack them", so a log could be cut there | Silence, until the errors have lasted 20 s |
| A foreign root, and our other files unreadable | Refused for good | Tried again |

**A block that stays unreadable** is written without being read: records after the checkpoint come from the leader, and
those before it from any peer. Only if no peer has those older ones are they zeroed. Their pages are written by then.

**In a failover,** how much is such a copy's answer worth?

| option | cost |
|---|---|
| As much as any (before) | With one emptied disk, mail is lost silently. The model finds it, and so does `test_read_errors` on 78fa4cc |
| Nothing | One bad sector and a power cut stop a database until an operator comes, though one bad disk is what we promise to survive |
| **It is the one bad disk** | If the other copy of its pair also cannot read, has a new folder, or lacks the published epoch, the database waits. Errors that outlast 20 s *and* a disk that went back within one epoch can still lose the mail of the last seconds: [why](what-no-design-keeps.md) |

**Proof.** With the old writer put back (`ZeroUnreadableBlock`), 2 of 250 seeds fail. With errors at a start taken for the
end of the log (`ReadErrorMeansGone`), 6 of 250. The first is rare because the peers must not have fetched the records yet.
So rare that, after other changes had shifted the timing, its test searched for about ten minutes of CPU time. With only ambushes and read errors, 9 of 27 seeds fail.
The test now uses that mix, and so does a search of the unbroken product.

**Wrong guesses.** I meant to retry the writer's read; but recovery has just read that block, so the read was never needed. And
20 s on the clock is not "lasting": a paused process met that with two errors. A gap now counts for 8 s at most.

**Left as it was.** An active that cannot read old log seeds the passive that asked for it. An unreadable page is patched with
the version that it should hold. Both cost work, and lose no commit.
