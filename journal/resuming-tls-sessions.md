# Resuming TLS sessions on any node

**Problem.** A node remembered its last 256 sessions. Behind a balancer, or after a restart, nobody resumed.

| option | why not, or why |
|---|---|
| Derive ticket keys from `peer_secret` and the hour | No messages, but a config gives every key, past and future, and a removed node keeps it |
| Keep them in etcd | They reach disks and backups |
| Ask the node that issued the ticket | A round trip in each handshake, and nothing after that node's restart |
| **Random keys in memory, passed round by two keepers** | Two sealed messages a node each minute |

**Chosen** (`tls::TicketKeys`, `server::ticket_keys`). Each node swaps its list with two [keepers](one-hash-for-the-cluster.md), so a restarted keeper gets the keys back from the others.
A keeper makes a key when the newest is an hour old. That seals tickets from five minutes on, for an hour, and opens them for two more.

A ticket of TLS 1.2 would hold its session's secret, and so give up forward secrecy. There the ticket only names an entry in that node's memory.
rustls does not tell a ticketer the version, so each connection learns it from the names of the secrets that rustls offers to log. Should that ever stop, sessions stay local, and `test_resumption` fails.

The processor time that this saves was not measured.

**Hashing.** The pool for passwords had four threads at most. It now grows to three quarters of the cores, and beyond four only by one thread for two copies, since each hash takes 19 MiB.
That is 24 threads with 32 cores and 48 copies. The rate was not measured.
