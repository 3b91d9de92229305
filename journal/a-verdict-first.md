# A verdict first

**Problem.** `candor status` printed a row for each of 2,400 databases, and no conclusion. Each call asked every node, and moved 4 MB.

| option | verdict |
|---|---|
| The command judges the whole status | It still moves 4 MB, and each other client would need the same rules. Kept only for asking a node of an older release |
| Nodes push their reports | Not built. An idle fleet would pay for it all day, and no link could doze |
| **The asked node judges, and callers share its survey** | Chosen. The overview of 150 nodes is under 100 KB |

Sharing begins above 16 nodes, so a script on a small cluster still reads its own changes. The overview waits 0.7 s for a silent node, where the status waits 1 s.
A dead node is one problem, not one for each copy. Describing a database used to look through every node's report, and now uses an index.

**Measured.** 0.02 s for 48 nodes with one dead. The first timing with a paused node, 0.01 s, was worthless: it had shared the answer of the call before. The benchmark now waits between them.
