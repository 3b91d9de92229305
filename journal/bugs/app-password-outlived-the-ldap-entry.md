# App passwords outlived the user's LDAP entry

**What broke.** A user who had been removed from LDAP went on logging in with an app password, for submission too.

**Found by** review.

**Cause.** `Gate::judge` took an app password before it looked whether LDAP decides for the account.

**Fix.** For an external account the node then searches for the entry. No entry is a wrong password. If no server answers, the
login is let in as before, unless this node last saw the entry gone. A full queue for LDAP does not count as an outage, since
anybody could make one.

**Cost.** One search for each such login, and up to 3 s a server while LDAP hangs. An external account that only tokens vouch for
loses its app passwords on a node that has LDAP too. The app passwords are not revoked, since a wrong filter would revoke everybody's.

**Test.** `test_an_app_password_ends_with_the_ldap_entry`.
