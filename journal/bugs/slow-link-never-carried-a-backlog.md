# Over a slow link a backlog never shrank, and a restore failed

**Found by** the tester of the archive.

**What broke.** At 10 Mbit/s the link carried 292 MB, and none of a backlog of 72 MB arrived.

**Cause.** Every request ended 30 s after its start, however steadily its bytes flowed. All databases sent at once, and after 2 s the other copies sent the same log too.

**Fix.** A download ends only on silence. An upload's limit grows with its size, and a node sends four large objects at a time (`bucket::slow_links`).
A copy that sends a backlog is not stuck while its node's other requests are answered, unless its last large upload hung.

The library's limit on silence includes the time for sending, so large uploads have a client without it.

**Cost.** A large upload that hangs by itself is noticed only after up to 10 minutes.

**Test.** `an_object_may_take_minutes_to_go_up`.
