# A change left no event, and an event could hold a token

**Found by** the tester of access. `user namespace --separator` left no event within a minute of a look at that account. `token revoke`, given the token in place of its name, wrote it to the log.

**Cause.** All calls of the route for transfers shared one event a minute. An event has its request's whole path.

**Fix.** Reading and copying are thinned out apart, and any other change always leaves its event. A path is cut off where it has a token.

**Cost.** None.

**Test.** `test_late_requests.Audit`, which fails on 658b3b48.
