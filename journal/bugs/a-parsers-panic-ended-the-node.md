# A parser's panic would have ended each node in turn

**Found by** the reviewer of the design, by reading.

**How it showed.** It did not: no message is known that panics.

**Cause.** Every panic ended the process, so the fallbacks for scripts and searches could never run. And five `unreachable!` rested on each pipelined command taking its prepared answer.

**Fix.** A panic while one incoming message is scanned, a script is run, or results are sorted or threaded is logged and caught. The message is then put off or kept, or the session ends. Decoding for SEARCH and FETCH is not covered. A session also ends if a command leaves its prepared answer.

**Cost.** None.

**Test.** `only_a_panic_inside_the_work_is_contained`. No client can reach the rest.
