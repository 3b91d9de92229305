# A STORE ran five seconds after its client had left

`tests/load` on separate machines reported "overwritten after try again" twice in 811,687 requests. A node had read a STORE,
and was then cut off from its peers and from the client. The client's kernel gave the connection up after 3 s, which the node
could not see. When the partition healed, the node sent the STORE on, and it replaced flags that had been saved meanwhile.
The soak cannot show this, since its clients reach every node at all times.

A destructive change that has waited for 2 s is now sent only after the client has acknowledged a line, as with
[a half-closed client](half-closed-clients.md). Asking before every change would cost each a round trip to the client.
So a client that gives up within 2 s, in a partition that heals by then, is still missed.

Test: `test_late_changes.BehindAPartition`.
