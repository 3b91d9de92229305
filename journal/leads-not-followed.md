# Leads that nobody has followed

Testers left these, from reading or from one run. None has been shown to be a bug.

| part | lead |
|---|---|
| The log | A read error in the twin, where the log has a hole, may keep a whole log from opening |
| etcd | While a node is down for hours, notes of commits may fill an etcd that keeps an hour of history |
| `disk retire --wait` | It gives up at one failed poll, and takes a disk that the status does not list for done |
| SEARCH | UTF-16 without a mark is read as little-endian. A very long line of JIS X 0213 loses matches |
| Not tried | etcd 3.5 and 3.6, an election in etcd beside forgetful disks, a third party with a full disk, and a real Postfix |
