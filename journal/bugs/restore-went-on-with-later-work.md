# A restored cluster finished a later change, and sent a redirect again

**Found by** the second reading of the limits.

**How it showed.** `restore --at` a time within a large EXPUNGE gave none of that mail, though the EXPUNGE was confirmed only later.
A redirect that was queued at that time went out a second time.

**Cause.** The pages of that moment hold work that is under way, and a new active goes on with it, as after a failover.

**Fix.** Both kinds of restore look at their copies before anything opens them, in `later_orders/under_way.rs`.

| for a long change | why not, or why |
|---|---|
| Undo it | Its steps have freed pages, which other accounts may have taken since |
| Step the database back to before it | That drops other accounts' confirmed mail |
| Refuse, name a time just before it, and take an option to go on | Built in f8462335, and taken out again. Under an ordinary load it refused the restore of `test_growth`. In a fleet nearly every time lies in some account's long change |
| Finish it, and name the account | Chosen. The change was committed to by then, and no client could see the earlier state any more. `user restore` gives that account the earlier state |

A redirect leaves the restored outbox if a later state of the history has the note that the relay took it. That it has left the outbox there is not enough:
it may have been returned to INBOX, which the restore undoes. The amended pages keep their versions, which is safe since the new cluster's maps have no fingerprints yet.

The tester of this fix found that the notes go with a deleted account, so its redirects went out again. For such an account the restore now bisects the history towards its last moment,
and reads the notes on the way. That opens up to 29 more states of the database for each.

**Cost.** With `--at`, one read of each account's header, and of the later log if any redirect is queued.

**Tests.** `test_amid_long_changes.WholeCluster` and `test_outbox_exits.Restores`.
