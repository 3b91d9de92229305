# An added node got no link after `node moved`

**Found by** a review. The host of a node that came by `node add` was replaced, as the README says. It started at its new address, and nobody called it.

**Cause.** The other configs have no entry for it to correct, and the list of members keeps the address that it was added with. Lower nodes dial higher ones.

**Fix.** For a peer that the config does not list, every other attempt goes to the address in its admission record (`test_members`, `..._moved`).

**Cost.** Such a link can take one attempt longer. The list of members still shows the first address, so a node that starts while etcd is down
finds the moved one only once etcd is back, unless its config lists it.
