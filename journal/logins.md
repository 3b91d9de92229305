# Logins: a pool, a cache and a throttle

**Problem.** One Argon2 hash takes 19 MiB and about 20 ms. A node's 20,000 clients reconnect together, attackers
guess, and mail must notice neither.

**Chosen** (and later [shared between nodes](one-hash-for-the-cluster.md))**.** At most four threads hash ([later more](resuming-tls-sessions.md)). A cache says that a password fits a *hash*, and the account is read at every
login, so a new password needs no message to other nodes. Each request carries the number of password changes that
its session knows, which the directory checks where it already checked the account's identity.

`candor-bench logins`, twice: 200 deliveries a second through the node that takes the logins, all from one address,
with the throttle off. Other work kept the 32 cores overloaded throughout (load 85 to 110), so the p99s are noisy.

| phase | delivery p50, ms | delivery p99, ms | right logins a second | login and SELECT p99, ms |
|---|---|---|---|---|
| quiet | 4.1, 6.4 | 60, 58 | | |
| cold: 1,000 accounts, 200 at once | 5.8, 7.9 | 49, 61 | 183, 195 | 1,197, 1,123 |
| cached: 25,000 logins, 200 at once | 11.3, 15.6 | 38, 83 | 10,500, 10,800 | 34, 31 |
| first logins, one by one, among 600 guessers | 5.3, 8.4 | 63, 144 | 25, 25 | 50, 56 |

So a restarted node needs nearly two minutes to let 20,000 different users in, and tells those beyond its queue of
1,024 to try again.

**Throttling.** A delay after a failure is no throttle: the guesser hangs up, or opens more connections. So an attempt
takes credit before its password is looked at, even in the cache. Locking an account would let anybody lock its owner
out, so an account under attack only gives each strange address fewer tries. The price: guesses grow with the
attacker's addresses (an IPv6 /48 has 65,536) and with our nodes, up to what the pools can hash. A full pool was a
way round, too: a remembered password gets in and a wrong one hears "try again". That now counts as a failure.

**Wrong guess.** The queue first put every address that had logged in to an account ahead of strangers. Guessers at
such accounts then starved a newcomer until it gave up, after 20 s. Now that favour ends with the first failure, and an
address's share of the rank is capped, so that within a crowded address one's own failures decide. A flood that
uses each name and each password only once, from ever new addresses, still can't be told from users.
