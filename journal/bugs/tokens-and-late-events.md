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

## What was left of them

**A revocation that few had saved** was confirmed all the same, and a restored etcd forgot it. It still takes effect at once. But it is confirmed only once half the
nodes have it on disk, which is enough to meet any majority. A node had also answered "saved" after half a second, whatever its disk did.
A second try finds no token of that name, so each try sends all revocations (256 KB at most). Test: `test_it_is_not_confirmed_until_half_the_nodes_have_saved_it`.

**An event that was under way.** Each fix above closed one path, and any other operation could still end after the erasure.

| Option | Outcome |
|---|---|
| Erase again some minutes later | It takes the events of the address's next holder |
| Date an event by its operation's start | A command of an old session can start after the deletion. And `since` would miss slow events |
| Put the account's incarnation in each event | A failed login and a delivery that must try again have none |
| **Each event says how long ago its client named the account** (`session_ms`) | Built. An erasure goes by that time, and each node remembers the day's deletions, to keep such events out |

Test: `test_a_delivery_that_outlasts_its_account_leaves_no_event`.
