# A node that had not heard the format level ignored renames

**Found by** the tester of upgrades.

**How it showed.** A node that started with an empty disk, or lacked etcd during `upgrade finish`, let a renamed account's first address log in and refused its name.
It listed no aliases, and a `user add` of an alias never ended.

**Cause.** A node learnt the level only from etcd, and chose its queries by what it knew. Below level 4 it took every account for one that was never renamed.

**Fix.**

- A node that knows no level sends no call for an account. The call waits for 5 s, and then gets "try again". That also covers Sieve's `duplicate` and the default folders.
- While its level is below its build's, a node asks one peer each second. `upgrade finish` waits up to 10 s for every node to have heard.
- What an address means is never decided by the node's level alone. Below level 4 it asks for the level of the address's database.

A node does not adopt a database's level. One that has never changed reports level 2, and a new cluster would then be founded at that.

**Cost.** Below level 4, each login takes one more call.

**Test.** `test_unheard_level`.
