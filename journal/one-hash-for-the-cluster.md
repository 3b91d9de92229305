# One hash for the cluster

**Problem.** With a different Argon2 hash for each user, hashing took over half of all CPU. Each node remembered right
passwords for itself, so behind a balancer with 150 nodes nearly every login would cost 20 ms. The benchmark hid that:
its users shared one hash. Links between nodes are always authenticated when they open, but with `cleartext_between_nodes`,
and in `candor dev` without `--tls`, nothing protects the bytes after that.

Only the last option was built. The others' numbers are arithmetic.

| option | hashes for a returning user | why not |
|---|---|---|
| A larger cache on each node | 1 for each of 150 nodes | 30 M entries on every node |
| A quick verifier in the account's record | 0 | A stolen disk and config file would crack at the speed of BLAKE3 |
| The database's active checks and remembers | 1 after each switchover: 12,500 users, or 250 s of CPU, a database | Passwords cross links, and guessers pick whose pool they fill |
| The same, with the passives told too | 1 after a copy moves | Ties memory to placement, which a planner will keep changing |
| **Two keepers for each stored hash** | 0, unless both restart between two logins | One more round trip |

**Chosen.** The keepers follow from the stored hash by rendezvous hashing, among the nodes that are in reach. So a switchover
changes nothing, and a keeper that has restarted or taken over learns from the other at the next login. The client's node
still reads the account, throttles and hashes. It sends a keyed fingerprint of hash and password, and hears only whether
that is right. A new password has a new hash, so nothing is revoked. A wrong password is always hashed, and an unknown name takes the same steps.

- The first keeper grants a *claim* on each guess, for 2 s at most. So 24 first logins at once, on twelve nodes, cost one hash (`test_hashing`).
- A fingerprint is quick to test, and its key follows from `peer_secret`, which is on disk. Encrypting under that secret
  would let a recording and a config file do what a stolen disk must not. So each process has an X25519 key in memory,
  and messages are sealed under both, with or without TLS. Whoever reads a node's memory, or its swap, still gets quick verifiers, as before.
- A node keeps 600,000 fingerprints at most. With a million users on three nodes, full tables and a page cache of 8 MiB, nodes had 150 to 190 MB.
- Hashing threads run at niceness 5. That is reasoned, not measured.

**Test users.** Real salts for 30,000 users take 600 s of CPU, and the first logins as much again. So they share a salt, and
each stored hash has its own Argon2 *key id*, which the hash function ignores. Nothing at login knows that: each has
its own keepers and its own entries, and after a restart of all nodes each costs a whole hash (`test_hashing`). Their keepers are told at
creation, so benchmarks measure returning users. A million take 6 s. Dovecot's users stay in plain text, which favours Dovecot.
`candor-bench logins` measures first logins, with real salts.
