# One password could be tried at every account

**Found by** the review of known bugs.

**How it showed.** A hundred addresses each tried the same password at one name. All hundred were checked.

**Cause.** Only addresses and accounts ran up debts, and each had one failure.

**Fix.** A password has a debt too, on the terms of an address. Each address adds to it once, so no single one can bar a password, and an address that has logged in to the account is exempt.
Its keeper gets 24 bits of a keyed hash, and not the name. A debt for each /24 or /48 was not built, since neighbours could lock each other out.

A guess whose name, address and password are all new has the same bytes as a user's first login. No design can refuse the one and not the other.
A webmail server in `trusted_networks` that names no clients counts as one address, and has to limit them itself.

**Cost.** Two more messages for a stranger's login. A user whose own password is being tried everywhere gets "try again" at a new address meanwhile.

**Tests.** `test_one_password_cannot_be_tried_at_every_name_from_ever_new_addresses`.
