# SELECT still ships the folder's UIDs

**Problem.** SELECT, STATUS, listing the newest 50 and a QRESYNC with few changes must each cost at most
3 times as much with 100,000 messages as with 100. Only SELECT's work grows with the folder: the session
gets the set of UIDs, from which it numbers messages.

**Options.** *Ship the set,* at up to a bit for each UID that was ever used. Or *ship only the count,* and
fetch parts of the set when they are needed. But sequence numbers are those of the moment of SELECT, so
the active would have to keep every expunge since then, or a snapshot for each session.

**Chosen: ship it,** and make that cheap. The largest ratio of the four commands, in latency or the
servers' CPU, from `candor-bench folders` on a busy machine, through a node that is not the active:

| UIDs used for 100,000 messages | warm, at first | warm | cold, at first | cold |
|---|---|---|---|---|
| 100,000 | 1.1 | 1.1 | 1.8 | 1.9 |
| 200,000, half expunged at random | 3.2 | 1.3 | 2.6 | 2.1 |
| 1,100,000, nine in ten expunged at random | | 2.1 | 3.5 | **3.3** |

**Wrong guess:** that the bytes on the wire were the cost. It was roaring, taking each stored chunk apart
into its members. It can copy a whole container's worth as it is. With a cold cache the cost was reading
the set's pages one after another, and running the job again for each. Now they are loaded together.

On a quiet machine, three runs stayed within the limit: at worst 1.5 warm, and 2.7 cold (the last row's SELECT, in
CPU; 2.1 in latency).

**The last row now misses the limit when cold,** and the benchmark says FAIL. In three quiet runs its SELECT took 3.1 to
3.6 times the servers' CPU, and its QRESYNC 3.2 to 3.8. Every latency is within 2.7 times, and so is the CPU of all other cases.
The work on speed did not make it slower. One run of the server from before it (f6dd796) fails too, with a SELECT of 3.2 times:
2.6 ms of CPU against 0.8, where today's takes 1.5 to 2.4 against 0.45 to 0.65. The passing runs above used a meter that
missed threads which had ended.

**Left.** That SELECT has 140 KB to read and to send, and only the second option would change that.
