# Changes got NO, and happened anyway

**What broke.** A COPY that was still at work after 10 s got `NO [UNAVAILABLE]`, and then finished. Each retry doubled the mail.
So did any change whose answer was lost. **Found** by a review, on slow disks and under fair shares.

**Cause.** The router ended each call at its deadline, and had one "try again" for "not done" and for "not known".

**Fix.** The active answers `Advancing` every 2 s while a long change gets further, and the router asks again with a new
deadline. The client hears `* OK Still working`. The router keeps track of whether any sending may have run. If one may, a
failure is `InDoubt`, which ends an IMAP or ManageSieve session with `BYE`. LMTP still says 451. The active gives up a change that
it has not begun within 9 s, so that waiting in a queue ends in a true `NO`.

**Cost.** New answers between nodes. A queued change has 9 s to begin, not 10. Changes during an outage mostly lose their
connection, where they got `NO`. So does a large change that pauses for a full disk or a lost page.

**Tests.** `a_change_that_outlasts_a_call_s_timeout_is_answered_also_across_a_failover`,
`a_change_is_refused_outright_only_if_no_sending_can_have_run`, `a_change_that_may_have_been_made_ends_the_session_and_gets_no_no`.
The simulator's history and the outside checker now take a refused change that took effect for a violation. `test_long_changes`
holds changes of over 10 s on slow disks to that.
