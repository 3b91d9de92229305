# A master's login through Postfix was recorded as the user's own

**Found by** the tester of connectors.

**What broke.** The event had no `master`, and the user's last login was set.

**Cause.** The event took the master from the cell that ends a master's session. A mail server's connection serves many logins, so it never fills that.

**Fix.** The connection keeps the master's name of its last login apart.

**Cost.** None.

**Tests.** `test_only_a_masters_login_through_a_mail_server_is_recorded_as_one`.
