# A stalled connection for calls was noticed only when the client had given up

**What broke.** Two nodes that shipped no log to each other lost their large packets. A client got "try
again", although its call could have been relayed.

**Found** by the random mix (seed 80011).

**Cause.** Only the calls' connection stalled, and its limit on silence was the client's own 10 s.

**Fix.** That limit is 4 s.

**Test.** `a_stalled_call_is_noticed_while_its_client_still_waits`, and the mix's `large_packets_lost`.
