# Expiry of Trash and Junk

Sites that come from Dovecot rely on `autoexpunge`. It deletes mail that nobody has expunged, so it must never be early, whatever one clock says. And 30 million idle mailboxes must not be opened to find nothing.

## Which time

The first guess was the entry's time of saving, which SAVEDATE shows. But the active's own clock writes that. A node that is a year behind would have its mail expire on arrival, however many clocks agree at the deletion.
Mail from below level 3 has no such time at all, and renaming an old folder to Trash would empty it at once.

So a sweep leaves a *watermark*: all below this UID was here by now. It has the time on which two nodes agree, and the [seconds that the database has been served](hidden-mail.md). Both must show that the period has passed.

| clock alone | what would make it early |
|---|---|
| Agreed time | Two nodes with one wrong time server. A sweeper that is paused between reading the time and sending it. Restoring an old archive |
| Seconds served | One node whose monotonic clock runs fast |

The price is that mail which is there when expiry is turned on gets a whole period. Watermarks within 1/32 of the period are merged, so a folder has about 33.

## Finding the work

A list of due accounts for each database, as redirects have, would need building when the rule is set, again after a lost page, and moving with slots.
Instead the listing has the times of the oldest watermarks, and a change that may add to Trash or Junk clears them. A sweep reads the directory, 1,024 accounts a query,
at most hourly, and opens only the mailboxes that are cleared or due. The first sweep visits every mailbox that has ever changed, one at a time on each node.

| counted with a cold cache | 10 messages | 10,000 |
|---|---|---|
| Leaving a watermark | 1 transaction, under 1 KB of log | The same |
| Expiring them all | 1 transaction, 7 KB | 11 transactions, 285 KB |

A visit is one query, one change for each of Trash and Junk, and one for the watermarks. Each sweep also commits once in each database, to save the seconds served.
A sweep of a large directory was not timed, and nor was Dovecot.

## The rule

It lies in etcd with a count of its changes, and every node saves it, so a restored etcd does not bring an old one back. `30` and `3m` are refused, and a period of under a day needs a switch:
a slip of the unit would empty every Trash.
