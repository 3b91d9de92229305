# Leads that nobody has followed

Testers left these, from reading or from one run. None has been shown to be a bug.

| part | lead |
|---|---|
| `put-back` | After repeated forcings under load, one run had 47 messages doubled, and 59 missing after an exit with 1. It also gives up an account whose clients move mail meanwhile |
| The log | A read error in the twin, where the log has a hole, may keep a whole log from opening |
| etcd | While a node is down for hours, notes of commits may fill an etcd that keeps an hour of history |
| Long changes | `folder_for_arrival` may count a skip of UIDs as taken, if all nodes restart amid a long COPY |
| `disk retire --wait` | It gives up at one failed poll, and takes a disk that the status does not list for done |
| Exports | Of the parent folders that an export makes, it syncs only the last |
| Lockouts | A `user delete` or `app-password revoke` that says to repeat it exits with 1 when it is repeated |
| SEARCH | Dovecot knows the charset names `ASCII`, `koi8r` and `ujis`. UTF-16 without a mark is read as little-endian. A very long line of JIS X 0213 loses matches |
| Not tried | etcd 3.5 and 3.6, an election in etcd beside forgetful disks, a third party with a full disk, and a real Postfix |
