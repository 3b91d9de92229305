# Long searches take turns

**Problem.** There is no text index, so a client chooses how much work a search is: thousands of
strings, times a whole folder, times its connections. Other users must not notice.

**Options.**

- *Yield often.* That shares the threads between connections, so whoever opens most gets most.
  Rejected on paper.
- *One automaton for all the strings.* The pass no longer grows with their number, but building it
  can't pause, and overlapping strings make it report square numbers of matches. Rejected on paper.
- *Turns.* A search runs in stretches of 0.5 ms. After the first few, each needs the account's one
  turn, and then one of the node's, of which there is one for every four cores. The node's turn is
  given back during any wait for the store or the client.

**Chosen: turns.** Sorting and threading read only stored envelopes, which for this hold 8-byte
digests of the references. They claim their memory from the command, the account and the node.

**Wrong guess:** that turns were enough. A cheap search of a large folder is mostly the store's
work, and a neighbour in the same database waited behind each full reply. So after its first reply,
a search asks for 128 messages at a time. That made a lone text search about a quarter slower.

A neighbour's FETCH in ms (median / p99), beside attacks on a folder of 100,000 messages of 2 KB.
The control is a user of an idle cluster on the same eight cores, timed in the same loop. It was a
development build on a very busy machine, with one run of 6 s for each figure.

| attack | full replies | batches of 128 | control |
|---|---|---|---|
| none | 0.5 / 5.0 | 0.5 / 5.0 | 0.4 / 5.2 |
| 64 connections, 4,000 BODY keys each | 0.4 / 7.5 | 0.5 / 5.9 | 0.4 / 3.7 |
| and 64 more, of 16 other accounts | 0.4 / 7.3 | 0.5 / 5.6 | 0.5 / 3.9 |
| 64 connections, one BODY key each | 1.4 / 13.3 | 0.8 / 6.3 | 0.4 / 4.0 |
| 64 connections, THREAD REFERENCES | 1.3 / 16.2 | 0.6 / 5.9 | 0.4 / 4.5 |

Alone, that folder takes 1.0 s to search by BODY, 0.6 s to sort by subject and 0.7 s to thread.
