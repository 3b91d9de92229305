# A backlog of changes, instead of dirty pages in the cache

**Problem.** The cache must have a hard bound, be shared by all of a node's copies, and work at
4 MiB: 256 pages, for 6 copies in a dev cluster and 48 on a full server. Replay must step around a
bad page. This was decided on paper, before any code; no alternative was built.

**The usual design** keeps dirty and uncommitted pages pinned in the cache. Two things ruled it out.

- It can deadlock across nodes. Node 1's frames are full of uncommitted pages that wait for node 2
  to replay, while node 2's are full of its own, waiting for node 1. Splitting the frames by copy
  avoids that, but leaves five frames a copy at 4 MiB, fewer than one delivery needs.
- Replay has to read a page before it can change it. A slow or bad page then either stops the
  database's replay, or needs a second mechanism that holds its changes aside.

**Chosen:** that second mechanism is the only one. Applying a record advances the map and puts each
change in its page's backlog. A page is its image on disk plus its backlog, and the cache only
remembers such sums, so any frame can be dropped at any time.

- Replay does no page I/O, so it cannot be held up by a page.
- A changed index page costs its changed bytes (about 200) until the checkpoint, not 16 KiB.
- Recovery, an old patch and a torn page all use the same code: replay the backlog over some image,
  then check the result.

**What it costs.** A page that was evicted before its checkpoint is read again in order to be written.
And the cache is not all the memory. Each copy also has these bounds, which it reaches only under load:

| what | bound |
|---|---|
| backlog | 8 MiB, plus one uncommitted tail |
| changes and held-back patches of damaged pages | 8 MiB |
| log tail | about 12 MiB; just after a restart, the log since the checkpoint (64 MiB and a tail) |
| uncommitted images, on the active | 1,024 pages, plus one transaction |
| pages held by interrupted jobs | 512, plus the oldest job's (at most 2,048) |

**Jobs are re-run, not suspended.** A job that misses a page is thrown away and run again, holding
the pages that it has seen. That repeats a few microseconds of tree descent for each miss. In return
there are no latches, a transaction is atomic because it is one function call, and no lock is held
while a patch is awaited.
