# A revoked token that worked again, and three smaller leaks

Each was found by reading, and shown on real nodes.

**A revoked token.** Node 3 was down during a revocation, and etcd was then restored from before it. Node 3 gave the token the admin role until some other
node put the revocation back. The revocation was also confirmed before any node had saved it. Now every node that is up is asked to save it first, and
after each new connection to etcd a node needs the revocations of most nodes. Asking them at each request would cost 150 messages a time, and etcd cannot go
back without a new connection. A revocation does not fail if most nodes are down, since that may be when it is needed. Test: `test_roles.Revocation`.

**The helpdesk undid deletions.** A restore makes a deleted account again, with its old passwords, and `--same-owner` gives its mail to the address's next
holder. The helpdesk may neither add nor delete accounts, but could do both of those. They now take the admin role. Test: `test_roles.Helpdesk`.

**Events after the erasure.** A failed login was recorded after its delay of a second, and a POP3 session's QUIT recorded an expunge "in doubt" for an
account that was gone. Both stayed in the deleted account's history, with the client's address. The login is now recorded before its delay, and that
QUIT records nothing. Test: `test_events.Events.test_a_session_that_outlives_its_account_adds_nothing_to_its_history`.
