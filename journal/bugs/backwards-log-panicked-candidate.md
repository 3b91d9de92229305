# A peer's impossible log panicked the candidate

**What broke.** An answer to a fence, whose last epoch ended before it began, failed an assertion in
the candidate. It takes a peer with a bug or bad memory.

**Found** by reading the code while writing the `replica` fuzzer.

**Cause.** The assertion was about a chain that is built from what peers say.

**Fix.** The candidate gives up, as it does for other contradictions.

**Test.** `a_peer_whose_log_runs_backwards_ends_the_activation_and_not_the_node`.
