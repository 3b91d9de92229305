# `put-back` knew neither of expiry nor of its own earlier runs

**Found by** the testers of the earlier fixes to `put-back`, and the tester of forcings.

**How it showed.** Mail that had expired from a Junk with an unusual name counted as deleted, once that folder was exempted again.
A second run returned what the first had put back and its user had deleted. It could also double what the user had moved.

**Cause.** Both accounts look the same as after a user's deletion, or before any run.

**Fix.** From format level 5 on, the account notes both events, each in the transaction that causes it (`account::past_events`). Mail that is missing from a folder with a note of expiry is undecided,
unless it could expire in the copy too. A message that was put back is judged like one that both sides had. Its note is a hash of its timeline, place and content, so two set-aside copies of one log agree on it.

**Not chosen.** Calling all missing mail undecided in a cluster that has ever had a rule of expiry. `--with-undecided` would then return all deleted mail.

**Cost.** About 20 bytes for each message that is put back and each folder with expiry, until the account is deleted. Each run, a dry one too, reads every message that it may put back, to hash it. That was not timed.
Expiry and runs before `upgrade finish` leave no note.

**Tests.** `test_mail_that_expired_under_any_name_is_undecided_after_a_second_exemption`, `test_a_second_run_does_not_return_what_was_put_back_and_then_deleted`,
`test_a_second_run_does_not_double_what_was_put_back_and_then_moved`.
