# A name that changed hands showed other mail under the same UIDs

**Found by** the tester of upgrades and accounts.

**How it showed.** After `user delete old` and `user rename new old`, the same login had the same UIDVALIDITY, and UID 1 was another message. mbsync then expunged
a message that it had never fetched. Deleting a renamed account and adding its name again did the same. POP3's UIDLs are made of the same two numbers.

**Cause.** A deletion raised the floor of UIDVALIDITYs only in the database of the account's first address. A name lies in any database, and a rename looked at no floor.

**Fix.** The name's own database keeps the floor, just as for a deleted account.

- Before an alias that was ever a name is removed or replaced, the highest value of its account is carried to the name (`NameEdit::Retire`).
- A rename first claims the name, then reads its floor, and gives each folder that is not above it a fresh value (`NameEdit::Renumber`). Only then does the name log in.
- Both mark the values of migrations as doubtful, so no later pass brings an old one back.

Any step may be the last, and may be repeated. Below level 5 both are refused.

**Not chosen.** Shifting all of the account's values by one amount takes a single write. But a migrated folder can have the value 1, and two such shifts would use up the 32 bits.
Refusing the rename would leave no way to replace an account.

**Cost.** Apps download a renumbered folder again. The floor is that of all the database's deleted accounts, so an account that returns to such a name may be renumbered without need.
A name whose alias was deleted under 0.3.0 has left no record, and so has no floor.

**Test.** `test_names_changing_hands`.
