# Tools misjudged accounts that had moved

The handover of slots was read in order to lose mail. The handover itself held. What failed was code beside it that took a database
for the account's lasting home. Each row was seen to fail before its fix: the last in `mail::tests::handovers`, the others in `test_after_growth`.

| What happened | Why | Fix |
|---|---|---|
| `candor restore` reported success without the accounts of an added database whose archive was gone | It read the tables of slots only if the archive had some added database | The first database's table tells too |
| A listing that spanned a growth named 2,143 of 2,601 accounts | Its order was by present database | The order is by the slot's first database. Each page asks that range's owners, and each answers for its slots and accounts in one read |
| After a forcing and a growth, `database put-back` refused every moved account as "another person's" | The timeline in which the account was created went through the translation of the database's timeline | `Listing::first_incarnation` |
| There, `user restore` did not put mail back into a folder that had been renamed | It compared the database's timeline then with the account's now, and saw a forcing | It asks for the account's timeline then |
| A forced database that served nothing was `online` | The status knew only of copies | It is `activating`, with the reason. Not `waiting`, or `force-activate --all` would try it again |
| An account that arrived in the old layout was never converted | The walk began at its adoption, and could end before its slot was opened | The walk rests during an inflow |

A page of the listing now costs one call for each database that shares the range, and the detours to find it.

Suspected and found sound by reading: a conversion or a long change between two passes of the copying, page versions ahead of the
bytes read, uploads in pieces, summaries, redirects due on both sides, and imports with stale routes.
