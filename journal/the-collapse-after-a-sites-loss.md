# The collapse after a site's loss

**Problem.** [Among 48 servers](a-rehearsal-on-48-servers.md), the databases of a lost site were back in 3 s, but three quarters of the load went unserved, even after the site had returned.
We found three causes in the server and mended them. **The aim is not shown to be met:** past its capacity a node should serve 90% of it, and be back to normal 2 s after the load is.
[The runs on many machines](the-full-size.md) say how a fleet does now.

## What the survivors were doing

Twelve servers of 4 cores lost a site at the full rate, with the build from before these changes. This is the second such run, whose balancer was sound. The ranges are of three survivors, in spans of 10 s.

| on a survivor | before the loss | the 50 s after it | 30 to 50 s after the return |
|---|--:|--:|--:|
| Logins that succeeded, a second | 260 to 300 | 60 to 570 | 200 to 320 |
| Logins that were under way | 6 to 13 | up to 3,900 | 5,000 to 7,100 |
| Logins that ended in "try again", a second | 0 | up to 150 | 190 to 300 |
| Password hashes, a second | 0 | up to 31 | under 1 |
| Connections that were turned away, a second | 0 | up to 7,400 | 190 to 2,800 |
| Open connections, of 17,600 | 8,200 | up to 17,600 | 14,200 to 17,600 |

So the logins were waiting, not working. The limit on open files was reached only because they did.

## The causes

**1. The throttle let 30 logins through at a time, in the whole cluster.** A login is a *stranger's* unless the account's keeper has seen that address succeed there.
A stranger [holds one of 30 credits](guesses-for-the-cluster.md) of its address, and one of 30 of its password, until it is decided. The others asked again every 50 ms, with up to three sealed messages each time, for 20 s.

A lost site takes a third of the keepers along, and it comes back with empty ones. So a third of all users became strangers, twice. That is why the return cured nothing.
The test users all have one password and a few addresses, which made this far worse than real users would. But an office or a mobile carrier behind one address has the same limit.
`candor-bench fleet` had never shown it, since `candor dev` has the throttle off.

**2. One password in nine had both its keepers in the lost site.** Each then took a hash: 20 to 30 a second on a survivor, or 0.6 to 0.9 cores at the 30 ms that one took there. A stranger also held its credit while it waited for that hash.

**3. An overloaded node took 100 connections a second.** That was the rule while it was short of processor time, for IMAP and LMTP together. One operation in seven is a login, so 100 allow only 700 operations a second.
And the verdict of overload lasts while any operation is refused. On one machine, a survivor refused about 5% of its operations and 95% of its connections, for 15 s on end.
It also gave up handshakes after 250 ms, even those whose signature it had made and sent.

**The driver added to it.** After any tagged `NO` it closed all of that user's sessions, so one refusal cost several handshakes and logins. It now keeps them. Its other faults are in [the-full-size.md](the-full-size.md).
Figures from before and after that change cannot be compared.

## What changed

| change | by itself, in a test with a simulated clock |
|---|---|
| A stranger whose password is remembered to be right still needs credit, but holds none | 3,000 strangers with one password, on 20 nodes 1 ms apart, each taking 40 ms: 5.2 s and 463,074 messages before. Now under 50 ms and at most 18,000, as first merged |
| A login that waits for credit asks ever less often, down to once a second | A wait of 15 s takes under 40 messages. It took 300, by arithmetic |
| A password's second keeper is in another site | None of 100 passwords is lost with a site. One in nine was, by arithmetic |
| A node that is short of time takes people at the [pace](letting-clients-in.md) of a busy one, and mail servers apart | It takes all of 400 logins a second beside 2,300 other operations, and about 200 of a crowd of 10,000. It took 100 of each |
| A handshake that has begun is finished | Not measured |

The right password must gain nothing by being known, or it could overtake any number of guesses. So looking it up takes the same time for every guess, and it waits behind undecided attempts like any other.
Its hold has a fixed ticket, which a keeper of 0.4.0 ends with the next one, so a rolling upgrade needs no new message.

**The first version leaked.** A password that was barred for being sprayed was refused for free, but only a wrong one held its address's credit meanwhile. A guesser could tell that from the time that its other logins took.
A stranger now first asks whether its password has credit.

## On one machine, the rate did not rise

`scripts/site-loss` ran with three servers on two cores each, 4,500 operations a second in all, 3,000 users and 9,000 idlers. That is more than two servers can do.
The builds were lightly optimised, and other work kept the machine at a load of 85 to 225. With so few users and no distance, the first cause hardly shows here. Each row is one run.

| server | driver after a `NO` | operations a second, while the site was away | after its return | connections turned away | commands refused |
|---|---|--:|--:|--:|--:|
| Before | Hangs up | 3,438 | 4,067 | 209,490 | 5,818 |
| With causes 1 and 2 mended | Hangs up | 3,664 | 4,043 | 44,533 | 3,444 |
| Before | Stays | 3,121 | 3,872 | 189,956 | 84,776 |
| With all three mended | Stays | 2,965 | 4,134 | 3,880 | 186,415 |
| The same, at a load of 225 | Stays | 2,266 | 3,494 | 5,039 | 224,723 |

**These runs show no gain in the rate.** They show only that refusals moved from connections to commands. No operation timed out in any of them, and every answer was right.

With 40 ms between six servers, the old build's logins took up to 20 s on a node that used a fifth of its cores. The new build's run in that setting failed in its preparation, at a load of 240, and was not repeated.

## What the third change costs

`candor-bench overload --users 1000 --dev=--tls` offers five times the capacity, and none of its operations is a login. It ran on eight cores of the busy machine, with and without the changes to the pace and to handshakes, by turns.
The first three pairs lasted 6 s, and the others 20 s.

| | without | with |
|---|--:|--:|
| Good answers, in % of the capacity | 71, 89, 74, 74, 78 | 64, 78, 59, 63, 74 |
| Deliveries a second | 930, 1,031, 1,025, 546, 345 | 983, 986, 796, 906, 413 |
| The typical wait of a good answer, ms | 434, 103, 951, 415, 901 | 116, 97, 131, 107, 189 |
| Its p99, ms | 924, 4,018, 1,536, 1,337, 2,693 | 812, 788, 801, 750, 1,387 |

**So it costs about ten points of the capacity there,** in every pair, and neither build reaches 90%. Probably turning a connection away is the cheapest refusal, if nobody needs a new one.
We kept it, since real clients do need them, and the waits are shorter.

**On many machines,** 18 servers of 8 cores held the full rate through a site's loss and return, with the first two causes mended and [the distance between sites](measuring-distance.md). They had more cores than the servers that collapsed, so that run does not show what these changes gained by themselves.

## Tried, and left out

**Fewer places for new clients while the node is crowded and late.** A client whose sessions all wait opens another, and a login with its first command needs no pass. So connections more than double in the first 10 s.
In a trial, operations then earned an eighth of a place, and departures none. While the site was away, the rate was 3,479, 3,353 and 3,061 with that, against 3,506, 3,283 and 3,009 without.
The typical save took 290, 110 and 90 ms, against 4,800, 3,500 and 140. But the rate was the same, and it would bring back the [queue in the backlog](letting-clients-in.md) on a dead node's heir. The trial was a throwaway switch, and is not in the history.

## What stands in the way

- **Refusing is not cheap enough.** A node that refused 2,800 commands a second answered about 2,000, where it answered 3,300 or more while it only queued them. By the time of its threads, a refusal costs about half of what the session's part of a command does.
- **The backlog can overflow** while a node is busy but not overloaded. The kernel then drops the newest clients, who wait ever longer before they try again. Turning the oldest away would be fairer.
- **One node keeps each password's count.** If all users share one, as the test users do, every stranger's login asks that node. Strangers who need a hash still take turns, 30 at a time.
- A handshake is still made for a client that has left the backlog.

**Wrong guesses.** That the open files were a cause, and that the survivors were simply out of processor time. They had half a core idle.
