# After a forcing or a restore, everything waits for the operator

## The problem

A list of undone orders said what had to wait, and whatever it did not know came back in silence. One round mended such cases one at a time, each with a new kind of note.
A tester of the operator's tools then found four more that took one forcing and no other fault, and a review found three holes in the proofs that the list was complete.
An old disk looks like a restart, so those proofs could not be finished. Among three nodes they gave up after nearly every forcing anyway.

## The options

| option | verdict |
|---|---|
| A note for each further kind of change | The fifth round of that. It leaves the next kind, and every lost note |
| Only aliases, scripts and names that may have changed hands wait | Any address may have been deleted and added again, so that is all mail |
| All mail and logins wait until `confirm-accounts`, and the list only advises | Chosen. Senders keep mail for days, and the operator is already at work |

The database itself refuses, in `mail::account::doubt`. A check at RCPT alone would let through a message whose recipient was looked up before the forcing.
These went: the nodes' first commits and majorities, the logged names in dispute, the holds told to each copy, the rule for which login waits, the test of an archive's last 10 s, and the simulation of all that.
A lockout no longer needs a place to be saved, so it works again while etcd and half of the nodes are away.

## Scripts

No list can tell which scripts had been replaced, and an operator cannot know. So confirming does not vouch for them.

| option | verdict |
|---|---|
| Switch them off | Filing is harmless, and mail would pile up in INBOX |
| Confirming marks each account | It writes every listing, and misses those on a lost page |
| An account notes the timeline in which its script was saved | Every script of a database that was forced years ago would stop at the upgrade |
| Confirming writes one record, and an allowed account notes its timeline | Chosen. A move takes the verdict along in the listing |

## The list

Doing what the list says must not harm, so it has to know which account an order was for. Ids in every note would have needed a query before each order, and still not have shown a later holder.
Instead each change of an address leaves a note of where it leads. With the deletion's commit that sorts the orders into those of the earlier holder and the next (`order_rules::story`).
A restore makes the same notes by comparing the owners' ids, which `user restore` keeps.

- The notes of addresses have their own room, or 64 new aliases would push out every lockout.
- An import of over 64 leaves none. Each would rewrite a record of about 10 kB in etcd, by estimate.
- A wrong guess: that an alias which leads nowhere needs no step. While its account's database is in doubt, nothing may replace it. The random test found that in its first run.
- A wrong guess: that suspending an account before its repeated deletion could be noted as usual. That note replaced the next holder's suspension.

`test_following_the_list` runs the real programs and not a model of them, since the list is made in the admin API from several databases.

## What it costs

- From the forcing or restore until the operator's word, a database takes no mail and no logins. Before, mail flowed at once, and logins did if the list was complete. The word needs etcd.
- A fleet's restore needs one more command for each database that is to serve early, and that takes 5 s or more while another database is offline.
- Forwards, vacation responses and discards pause until each user saves a script, or the operator allows them.
- A login to a database that has ever gone back makes one more call, as it did before. `user add`, `alias add`, `alias delete` and a rename make two more calls and one write to etcd.
- A database that was forced under an earlier release and never confirmed stops at the upgrade. The changelog says to confirm it first.

## What remains

- An operator who confirms an incomplete list can still give mail to an earlier holder. Candor says when the list is likely to be so.
- An unanswered change in the log that a forcing keeps takes effect, though the lost copies had gone on without it. Cutting that tail off could lose confirmed mail, and its sender was never told that it had failed.
