# One full node

**Question.** Only the stores of a full server had been tried. Does a whole node, with 48 copies of 200 GB, 200,000 mailboxes in use and 17,000 idlers,
hold its rate through a storm, in under 8 GB beside its cache, and restart in 15 s? It takes three such nodes, with 50 GB of disk and 51,000 connections,
and processors that nothing else wants. The one machine at hand had neither, so this ran on three small ones.
