# OBJECTID

An app that knows a message's id fetches nothing again after a move or a rename. An id that is used twice makes it show the wrong message. Stored ids and folder ids
do come again: after a forcing, a restore, or commits that every disk has forgotten.

| option | against |
|---|---|
| A random id in each entry and folder | 18 bytes on an entry of about 36. Old mail needs a second rule. The folder that goes over a link may not grow, so each SELECT would take a second query |
| **A hash of numbers that are there already** | Ids change with the timeline. But so does every UIDVALIDITY |

Each hash has the address, the account's first INBOX, and its timeline.

**EMAILID** adds the stored id, the size and a salt. Forgotten commits leave the timeline as it is, but raise the count of skips, so the salt is that count. It is zero, and takes no room,
until a database has skipped. The steps of a MULTIAPPEND do not know the count, and use the folder and UID instead, at about 10 bytes. Like SAVEDATE, it costs one more query for each batch of rows.

**MAILBOXID** adds the folder's id, and the session computes it. SELECT and STATUS cost nothing more. Hashing the UIDVALIDITY too was the first idea, but a rename
to a name that was used may raise that. Leaving it out would keep the id of a folder that a migration fills afresh, so such a folder now gets a new id. INBOX can't, and is never renamed, so its hash has the UIDVALIDITY.
The first try at a new id deleted only the folder's record. The check of invariants found its empty sets of unseen UIDs left behind.

A CREATE may be among forgotten commits, so [folder ids skip too](bugs/four-gaps-in-holds-expiry-and-ids.md). That was not enough, so [folders have a salt](bugs/forgotten-folders-ids-came-again.md) as well.
