# Commands that reported success and had done nothing

All three came with [aliases and renames](../aliases-and-renames.md). `test_new_names` has a test for each.

| command | what it did | now |
|---|---|---|
| `database put-back --user NEW` | Printed `Put back 0 messages`, since the copy has no account at the new name. An operator could then have deleted the only copy of that mail | Follows the name in the set-aside copy, since the forcing may have undone the rename, and otherwise in the cluster |
| `user history NEW` | Printed `No events.` while the name's database was down | The answer has `name_unresolved`. The command warns, or fails if it found nothing |
| `alias import` | Made aliases of `a@x:`, `/^a@x$/`, `*@x` and `"a"@x`. The mail that was meant bounced | Refused, there and in `alias add` and `user rename` |

Refusing the history outright would have taken it from every account during an outage, when it is most wanted.
Searching by `account_name` would have missed the events from before the rename.
`Address` itself stays lax, since stored accounts may have such names.

Two faults remain, as expected failures in the same file. The record of a deleted account has no name, so a restore by the first address lets that address log in again.
And filings are shared by the folder that a script asks for, while the fall back to INBOX comes later, in the database.
