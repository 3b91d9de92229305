# Commands that reported success and had not done what was meant

All four came with [aliases and renames](../aliases-and-renames.md). `test_new_names` has a test for each.

| command | what it did | now |
|---|---|---|
| `database put-back --user NEW` | Printed `Put back 0 messages`, since the copy has no account at the new name. An operator could then have deleted the only copy of that mail | Follows the name in the set-aside copy, since the forcing may have undone the rename, and otherwise in the cluster |
| `user history NEW` | Printed `No events.` while the name's database was down | The answer has `name_unresolved`. The command warns, or fails if it found nothing |
| `user restore FIRST` | Made a renamed account again under its first address, which then logged in | Takes the name from the archive. The record of a deleted account has none |
| `alias import` | Made aliases of `a@x:`, `/^a@x$/`, `*@x` and `"a"@x`. The mail that was meant bounced | Refused, there and in `alias add` and `user rename` |

Refusing the history outright would have taken it from every account during an outage, when it is most wanted.
Searching by `account_name` would have missed the events from before the rename.
`Address` itself stays lax, since stored accounts may have such names.

One fault remains, as an expected failure in the same file: a second copy in INBOX.
Filings are shared by the folder that a script asks for, while the fall back to INBOX comes later, in the database.
