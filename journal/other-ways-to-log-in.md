# LDAP, tokens and Postfix

**Problem.** A provider has its users in LDAP or behind an OAuth issuer, and Postfix must check the same people. No outage
may look like a wrong password, since a mail app then throws the right one away.

**One gate.** IMAP and the SASL port both make a *claim*, and `login::gate::proof` judges it. So throttling, suspension and
master users are the same on both. An account is external if its hash is `{EXTERNAL}`. Trying LDAP after a wrong local
password was the other option: every typing error would then reach the directory, and its outage would leave all of them undecided.

**LDAP.** `ldap3` was the plan. Its decoder has `expect`s on what the server sends, and a panic ends a node. So it only compiles
filters, and three requests are our own, and fuzzed. Answers are not remembered: nothing would tell us of a change, so each
login costs the directory two binds and a search.

**Tokens** are checked here, with the issuer's public keys. Asking the issuer (RFC 7662) would see revocations, but puts
every login at its mercy. A token that no known key fits waits for a new fetch, at most one a second. Refusing it after a
*recent* fetch would refuse good tokens just after the issuer changes keys.

**Postfix.** Version 3.7 has no word for a temporary failure in this protocol, but answers `454` to a lost connection. So we hang up.
**Wrong guess:** that a plain close would do. Postfix then wrote the next login into the closed connection and failed that too,
so one throttled guesser could have failed other users' logins. After a reset its write fails, and it connects again.

**Format.** Suspension and app passwords follow the account's listing only if it has any, so stored listings stay as they are.
An older build would not see them, and would drop them when it next writes that listing. So it is
[kept out of the data folder](bugs/older-build-dropped-suspensions.md).
