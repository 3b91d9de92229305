# A stolen account

A helpdesk had only `user passwd` and `user suspend`. Neither showed who was connected, quiet connections stayed open, and an intruder's script went on forwarding, so password resets from other sites still reached the intruder.

## Ending sessions

| option | for | against |
|---|---|---|
| Only raise the account's count of ended logins | One write. It holds on nodes that are cut off | A quiet connection stays, nothing is listed, and it needs the database |
| Only ask each node to close its connections | It works while the database is down | A paused node's sessions go on when it wakes |
| **Both** | Each covers the other's fault | Two steps |

The nodes are asked first. In the other order the database ends the sessions in IDLE, and the nodes cannot count them.

A node ends a session by failing its reads and writes (`protocol::kick`). Dropping its task would be less code, but an EXPUNGE that was under way would then leave no event, and that event is what the helpdesk needs next.
Shutting the socket down from outside would take a second descriptor for each session.

## The script

Leaving out only the redirects would keep `discard`, `reject`, and filing into a Trash that expires. So a suspended account's script does not run. The cost is that mail is not sorted during a suspension for an unpaid bill.

## The outbox

| option | why not |
|---|---|
| Hold it until `user resume` | Resuming would send the intruder all that waited |
| Empty it in the suspension's transaction | A suspension must work in a quarantine and beside a long change, and so cannot touch the account's tree |
| Look at the suspension at each try | Tries are up to 30 minutes apart, and a suspension is often shorter |

Instead the listing counts the stops, and each entry has the count under which it was queued. The transaction that lets a sending begin compares them.
The site's redirects are marked and exempt. Otherwise a provider's journal would have gaps, and the notice would tell the user its address.

## Looks

An event for a look at a history is not put into that history. A helpdesk's looks would push the account's own events off the first page, and each answer would differ from the last.

## Times

Three nodes on one busy machine, with a build at `opt-level = 1`, through the admin API. Each range covers two or three runs.

| sessions of the account | list | kick | list of another account |
|--:|--:|--:|--:|
| 1 | 5 to 6 ms | 8 to 15 ms | 3 to 6 ms |
| 900 | 6 to 22 ms | 18 to 49 ms | 2 to 9 ms |
| 9,000 | 40 to 94 ms | 17 to 43 ms | 4 to 6 ms |

With a full outbox of 256 redirects, `user script off` took 9 to 20 ms, and all were in INBOX 1.1 to 1.9 s later.
