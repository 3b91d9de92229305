# Renaming, deleting and listing folders

**Problem.** A rename may touch 10,000 names and a delete a million messages. Nobody may see either half done, no
transaction may be long, and no name may come back with an old UIDVALIDITY and other mail.

**UIDVALIDITY** is the folder's id, which rises within an account and goes with the folder when it is renamed. No clock
is involved. Renaming an older folder to a name therefore *lowers* that name's UIDVALIDITY. RFC 9051 asks only that it differ
there, and a new one would make clients fetch the whole folder again.

**Long changes.** Both are tasks of the machinery that COPY and EXPUNGE use: the first transaction makes every check, and
the mailbox is closed until the last. The other options were weighed on paper.

| option | why not |
|---|---|
| names stored as (parent id, last level), so that a rename writes one key | a lookup for each level of every name, and the limits on length still need the whole subtree read |
| unlink a deleted folder at once, and free it in the background | opens the mailbox sooner, but needs a second graveyard, and a rule for whose its lost pages are |
| RENAME INBOX by giving INBOX a new id | instant, but a phone that has INBOX selected would follow the old id, and never see mail again |

**Listing.** The names were read 256 at a time, so a rename between two reads could hide a folder, which a syncing client
takes for a deletion. Now names are limited to 512 KiB in all, and one job reads them. Patterns are matched in the session, by one
automaton for all of them, which gives the answer for every ancestor in the same pass.

Three nodes on one overloaded machine, one run:

| | |
|---|---|
| RENAME of 9,991 folders | 0.16 s |
| RENAME INBOX, 131,072 messages | 1.5 s |
| DELETE, 131,072 copies of one message | 1.1 s |
| LIST of 9,992 folders; with STATUS | 44 ms; 55 ms |

**A wrong guess:** that the patterns were the danger. With 50 sessions sending 740 bad patterns each, another user's STATUS had a
p99 of 2.4 ms, against 0.4 ms alone. With a *trivial* pattern it was 11 ms, since the database then did nothing but read
names. So an account with many names has one such read at a time on each node, and rests after it. The p99 is
then 5 ms, which is one read of 20,000 names, and the median does not move.

**The search.** A third of the cluster simulation's runs rename and delete, with steps of one message, so that failovers fall
between them. Two bugs were planted to try it. An id used twice failed 19 of 60 seeds, and a new active that dropped
an unfinished rename failed 7 of 300, and the scripted scenario.
