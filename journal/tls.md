# TLS between nodes ignores dates

**Problem.** Links carry all mail, so they need TLS. But a certificate is valid between two dates, and wall
clocks are to decide nothing. The fault suite sets them to 1970, and a century ahead. A node with such a clock
would keep its links, and then fail to make them again, at the very failover that needs them.

**Options.**

- *Check dates.* One bad time server, or one missed renewal, stops all mail at the next restart.
- *Certificates from 1970 to 9999.* Simple, but the admin port shows the same one to clients that should check
  dates, and etcd's certificates are not ours to date.
- *Check everything else, as of the day that the certificate became valid.* **Chosen**, for peers and etcd.
  The price: a stolen key does not expire, and is revoked by replacing the CA. That needs no restart.

The certificate names the node id and the cluster id. The proof of the shared secret stays, inside TLS: it
carries the layout's fingerprint and the run, and is all that a cluster in the clear has.

**Cost.** `tests/measure-tls 15`: CPU of all three nodes, in ms for each MB delivered (median, and range), with
LMTP in the clear both times. Each byte crosses a link two or three times. The machine was busy with other work.

| message | links in the clear | mutual TLS | more |
|---|---|---|---|
| 75 KB | 27.2 (23.3 to 33.1) | 30.8 (28.1 to 40.0) | 3.6 ms, 13% |
| 1 MB | 9.7 (8.1 to 15.0) | 12.2 (9.7 to 15.8) | 2.5 ms, 26% |

An earlier run of seven rounds gave 3.1 and 2.0 ms. At a server's peak of 100 deliveries a second, that is
about 3% of one core.

**TLS changes what silence is.** It yields nothing until a record of up to 16 KiB is whole. On a path of 5 KB a
second, a link that stays up in the clear was given up after a second. So bytes that reach the socket count
as life, whether or not they can be decrypted yet.

**Handshakes have threads of their own**, for each port. A cap on pending handshakes was the other way to keep
a flood from starving mail, but silent strangers can fill a cap, and a node's death sends 20,000 honest
handshakes at once.
