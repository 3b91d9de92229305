# A pipelined command outlived its client

**What broke.** A DELETE lay behind a slow NOOP for 6 s. Its client left unseen and saved a message by another way. Then the
DELETE ran. **Found** by a review.

**Cause.** A client is probed once its command has waited for 2 s, but those counted from when the command was parsed.

**Fix.** A command dates from the last read that had to wait, or the last probe that was answered. HTTP has no probe. There, a
request that took 2 s closes its connection, so nothing behind it runs. And a change to an account turns on TCP keepalives, which
end the connection and the request 3 s after the client was last heard.

**Cost.** A long pipeline of destructive commands waits for a probe every 2 s. An admin connection takes a second descriptor.

**Tests.** `a_command_that_waited_behind_another_asks_whether_its_client_is_still_there`; in `test_late_changes`,
`a_request_that_was_sent_behind_a_slow_one_is_not_run` and `an_account_is_not_deleted_for_an_operator_who_left_unseen`.
