# An app password named `.` could not be revoked

**Found by** the tester of connectors.

**What broke.** `candor user app-password revoke` got 405.

**Cause.** The name is part of a URL's path, from which clients drop `.` and `..`.

**Fix.** Those two names are refused. `user passwd` ends one that exists.

**Cost.** None.

**Tests.** `test_no_app_password_gets_a_name_that_no_url_can_have`.
