# POP3

A provider cannot move in while some of its users fetch by POP3, and those who leave mail on the server must not get it all again.

| problem | options | choice |
|---|---|---|
| RFC 1939 locks the maildrop | A lock in the database would need a lease, and would outlive a dead node | None, as in Dovecot by default. A session holds UIDs, so it can never delete another message than it listed |
| Sizes | Read at the first LIST, which is cheaper for a client that only sends UIDL. But a message that is expunged before then has a number and no size | Read at the login. For 50,000 messages that is most of a 40 ms session |
| QUIT | A new change that deletes by UID, or STORE and then UID EXPUNGE | The two that exist. They work at level 3, and a failure between them leaves only a flag. It costs a second commit |
| A client that closes right after QUIT | IMAP drops a destructive command whose client has gone. Such a POP3 client would get the same mail for ever | Carried out. It names only listed messages, so it destroys nothing that came later |
| UIDLs | A field in every entry; a format string as Dovecot has; a list beside the folder | Dovecot's default format, and a list for the exceptions. A format string cannot give `%f`, `%g` or a saved UIDL, and a field would cost every site |
| Which UID a source's UIDL belongs to | By place, which is wrong once POP3 has an order of its own or hides messages | By header. Only messages whose name is neither the usual nor the kept one are read |

## Times

`tests/measure-pop3` on 32 cores of an AMD EPYC, over loopback: three nodes of `candor dev`, and Dovecot 2.3.19 with sdbox and no syncs.
Each time is a whole session with its login, for which Dovecot starts two processes. The ranges are of three runs' medians, each of nine sessions.

| messages | session | Candor, ms | Dovecot, ms |
|---|---|---|---|
| 20 | UIDL and LIST | 2.4–2.8 | 11–15 |
| 20 | 20 RETR, one by one | 8.8–10 | 16–18 |
| 20 | 20 RETR, pipelined | 2.6–2.9 | 14–15 |
| 20 | 2 DELE | 3.9–4.7 | 12–15 |
| 50,000 | UIDL and LIST | 37–46 | 137–149 |
| 50,000 | 1,000 RETR, one by one | **335–364** | 229–253 |
| 50,000 | 1,000 RETR, pipelined | 50–59 | 79–91 |
| 50,000 | 2 DELE | 40–43 | 44–56 |

**One case is slower.** A lone RETR takes about 0.3 ms, against about 0.2. It is a call to the active, and a second copy confirms that this still is the active.
Reading ahead should come near the pipelined time. It was not built: mail that was read ahead would be sent after a change of password or a suspension.
