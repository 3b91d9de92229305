# Leads that nobody has followed

Testers left these, from reading or from one run. None has been shown to be a bug.

| part | lead |
|---|---|
| The log | A read error in the twin, where the log has a hole, may keep a whole log from opening |
| etcd | While a node is down for hours, notes of commits may fill an etcd that keeps an hour of history |
| SEARCH | UTF-16 without a mark is read as little-endian. A very long line of JIS X 0213 loses matches |
| Forked logs | An unanswered EXPUNGE, `user resume` or `hold release` in a forced copy's tail comes to life |
| A fleet's restore | The plan's floor for timelines is as old as the plan |
| Sieve | No vacation reply goes to a sender with a quoted local part |
| `candor dev` | On a restored cluster that had grown, its first line counts the databases from before |
| Not tried | etcd 3.5 and 3.6, an election in etcd beside forgetful disks, a third party with a full disk, LDAP, and Postfix across a failover |
