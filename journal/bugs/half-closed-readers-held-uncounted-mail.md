# Half-closed clients that did not read held mail outside every bound

**What broke.** 2,280 connections that sent a `FETCH`, closed their sending half and read nothing took a node to 1.2 GiB. Slow readers may hold 256 MiB.
**Found by** the tester of clients and connectors.

**Cause.** Since [the fix for late fetches](late-fetch-marked-mail-as-read.md), such a `FETCH` waits for its client before it sets `\Seen`, with a batch of mail in memory.
The batch was declared only afterwards, and that wait was not among those that are counted.

**Fix** (`protocol::imap`). The batch is declared first, and the wait counts like any for a slow reader.

**Cost.** Past the bound such a client is closed, like the others.

**The fix caused a bug,** found by the tester who attacked it. A timer wakes that wait, and each waking passed for progress. So past the bound,
other accounts' steady readers were closed first. It now keeps its place in the queue, as does [a long wait for the change](fetch-behind-a-long-change-held-uncounted-mail.md).

**Tests.** `mail_that_waits_for_a_half_closed_client_before_it_is_marked_is_counted`, `a_wait_that_only_a_timer_wakes_is_dropped_before_a_younger_one`.
