# A domain's accounts and limits

**Problem.** Accounts are placed by a hash of the address, so a domain lies in all 2,400 databases. Listing one carried every address through one node. A provider also needs totals, a search by part of an address,
an export for billing, and limits that a customer's token cannot pass with many requests at once.

## One scan

All of those, and [the search for a message](withdrawing-mail.md), are one query that each database answers from its own directory. It names slots, and only their owner answers, so a growth neither hides an account nor shows it twice.
A name is stored as it is spelled, so a search for text decodes only the listings whose bytes contain it.

## Finding a domain in a database

| option | an add | upgrade, growth, lost pages | a list |
|---|---|---|---|
| A register of each domain, in one database | A second commit elsewhere | A forcing of either database makes it wrong | One call |
| A second tree in each database, by domain | One more page | A walk to build it, and one to build it again | Its accounts' pages |
| **The active remembers each leaf's domains, with the leaf's version** | Nothing | Nothing is stored | Its accounts' pages, the branches, and a look-up in memory for each leaf |

Only the last was built. What it remembers is a function of the page's version, so it cannot be out of date. A domain of 5 among 100,000 accounts reads under 20 pages, and over 800 the first time.
The price is that first time, after each failover, and a call to every database for even the smallest domain.

## Limits

| option | against it |
|---|---|
| A counter for each domain | It is in another place than the accounts. A crash between the two, a forcing or a restore leaves it wrong for good |
| A lock for each domain | A holder that is paused past its lease adds after the next one has counted. One add at a time |
| Add, count, and take it back | The limit is exceeded meanwhile, and the account may have mail by then |
| **A claim, and then a count** | Each change asks every database |

A change appends its claim to the domain's record in etcd, and so learns the earlier claims. Then it counts. Each earlier change is either among those claims, or has ended, and then the count has it.
A claimed account counts once, with the highest quota that it has or may get. If that fits, the change goes ahead. If it would fit only without the earlier claims, it waits for one to end, and counts again.
So of 24 adds at once to a domain with room for 10, exactly 10 succeed.

A change that adds nothing, such as a lower quota, makes a claim too. Two lower quotas could otherwise land in the other order, after a third change had used the room.
The first design let the creation of an account that exists pass unweighed. Writing the model showed the hole: it can be deleted in between.

A claim ends after five minutes, which is longer than any call is sent again for. A change whose claim is a minute old is not begun.
A node that is paused between that check and its sending can still exceed the limit by that change. Closing that needs a deadline in every call, which the database checks. No test shows either.

The check lies in `HostService::call`, by the kind of change, so no route and no login can forget it. Clusters that have never had a limit pay nothing, by a flag that every node saves.
At first a node took that flag for unset until it had read it, and one test run in two added an account in that moment.

## Three ways past a limit

| way | fix |
|---|---|
| A rename counted the old quota, while a new quota was counted in the old domain | Each names what it has read, and the database refuses it if that has changed. A lock for each account in etcd would have cost writes in domains without limits too |
| A restore of an account counted the quota of the restored time, and gave it that of its deletion | It asks for that one first |
| A node that was away at the first limit took the flag for unset | No domain gets a record until every node has saved the flag. So any record proves that, and later limits need no node. This replaces a wait of one second |

A node whose disk goes back to before that flag still takes it for unset until it reads etcd. Making every node wait for etcd would stop `user add` in an outage, in clusters that have no limits.

## Limits in a restored cluster

| where they could outlast the cluster | verdict |
|---|---|
| In a database | The archive would have them for free. But it is a new kind of record, with its growth, salvage and forcing |
| With the orders that every node saves | One value in etcd would hold all domains, and so only some thousands |
| One object in the archive | Each change would write all domains, and a wiped etcd would write over them |
| **An object for each domain** | Built. A restore hands them in with database 0's undone orders |

At first a resumed archive got only the objects that it lacked, so an older copy of it kept older limits. Each is now compared.

Only the last option was built, and it was not timed with many domains. In a cluster that has been forced or restored, each node asks database 0 once before it reads any limit.

The figures are in [the manual](../docs/operating/domains.md#how-long-it-takes). A build with little optimisation, on a busier machine, took up to 0.3 s to find an address and 3.1 s to add to the large domain.
Nothing was run with 30 million accounts or 2,400 databases.
