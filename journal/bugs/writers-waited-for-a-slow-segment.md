# Writers waited for seconds while a segment was copied

**Found by** the developer, in a trace of `test_large_messages_in_flight_at_a_kill_arrive_whole`, four at once on one disk. The worst waits, of 7 s,
were those of databases whose ring had filled after a node's death.

**Cause.** The ring is freed only once a whole segment of 16 MiB has been read, written, synced and read back. That took some 30 requests in a row, of 2 MiB each.
At 90 ms a request it lasted over 4 s.

**Fix.** Within 3/16 of the ring's limit, each request takes 4 MiB, so a segment needs under 20. Its chunks and its format are the same.

**Wrong guesses.** That this would shorten the usual failover. It shortens only these stalls. That 8 MiB would do no harm: the stalls fell to between 0.5 and 1.5 s in a few
noisy runs, but the tester of this fix saw a node with one copy peak up to 12 MiB higher, and so pass its bound sooner.

**Cost.** Up to 2 MiB more memory for a copy meanwhile, and a commit may queue behind a longer request.

**Test.** `a_segment_that_writers_wait_for_takes_few_requests_and_scrubs_clean`.
