# Packing crawled through mail that was kept after a forcing

**Found by** the simulator, in `forced` seed 104. The cluster was not quiet after 30 s. It became so after two minutes.

**Cause.** Until its accounts are confirmed, a forced database now keeps all deleted mail, so mailboxes had hundreds of messages. With the simulator's shortest stride, packing looked at one message in each step, three times a second.

**Fix.** A step that moves nothing looks at 32 messages at least. A step of the usual stride looks at more than that anyway, unless gaps have used it up.

**Cost.** None.

**Test.** `a_forced_activation_loses_no_more_than_was_shown`, whose limits are unchanged.
