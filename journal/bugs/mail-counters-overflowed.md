# Mailbox counters overflowed on pages that made no sense

**What broke.** A sound page with a counter at its maximum panicked the next delivery. In a release
build it would wrap, and a stored message's id or a MODSEQ would be used twice.

**Found** by the `mail_pages` fuzzer, once it could edit records inside a sound tree.

**Cause.** Counters from pages were checked going down, but not going up.

**Fix.** `stop::increase`, for every such counter. The call is told to try again, and the mailbox is
reported as broken.

**Test.** `a_counter_that_would_overflow_breaks_the_call_and_not_the_node`.
