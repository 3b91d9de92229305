# The commands that take over twice Dovecot's time

`candor-bench wide` lacked three cases in which Dovecot was said to win. It now has LIST of one name, and 100 small APPENDs in one command, in turn, and pipelined.

    candor-bench wide --peer ADDRESS "small append" folders huge recipient

This is one run of 7e042158 on a machine with more work than cores. The servers took turns, and their answers agreed. Dovecot has one copy, and Candor three on the same disk.

| ms | Candor | Dovecot |
|---|--:|--:|
| LIST of one name among 2,000 | 8.0 | 21.8 |
| 100 APPENDs, pipelined | 55 | 230 |
| 100 APPENDs, in turn | 421 | 396 |
| **100 messages in one APPEND** | 36 | 14 |
| **APPEND of 50 MB** | 403 | 174 |
| FETCH of 50 MB | 119 | 69 |
| DELETE of an empty folder among 2,000 | 47 | 25 |

## LIST

A LIST read all of an account's names, whatever it asked for. An account with many then had to rest, so that it left its database to others.
Now the session sends the text with which every match must start, and the active reads only that range. In the same benchmark one name took 1.5 ms, and the children of one folder 1.4 ms against 8.5.

All names are still read if the range is large, half way through a long RENAME, and for a folder such as `Junk` whose use depends on the other folders.
A test compares both ways of reading for 1,320 commands, under three namespaces.

We did not see Dovecot seven times faster at this. Its 22 ms may be for checking its list index on a busy disk.

## DELETE and APPEND

Three runs of each build on a quiet machine, with `--runs 5`. Dovecot's time in the same run follows each figure. The last cell has two later runs.

| ms | before | after |
|---|--:|--:|
| DELETE of a folder with one message | 51/4.7, 45/3.8, 45/4.2 | 3.6/4.1, 3.7/5.0, 3.5/4.5 |
| APPEND of 50 MB | 283/142, 262/135, 259/128 | 189/146, 211/130, 202/136 |
| 100 messages in one APPEND | 25/9.7, 26/11, 27/10 | 14/8.7, 15/8.3 |

- **DELETE** had nothing to do with the number of folders. It first makes sure that its client still waits, by writing a line and waiting for the kernel's acknowledgement.
  The client's kernel put that off for 40 ms, hoping for a second packet. Now the line goes as two. A STORE or EXPUNGE that is ahead of its news had the same wait.
- **50 MB** went in pieces of 1 MiB, each committed before the next was sent. Now two are under way if there is one target, at the price of a third piece in memory.
  The store still takes them only in order. One that overtakes, as after a failover, is refused and sent again.
- **100 messages** were a long change: one commit for the spool, and one for every 48 pages. With only the two changes above they took 33 to 36 ms, for a reason that was not traced.
  Up to 128 messages that fit in one call, with 32 keywords at most, now take one transaction, which logs under 1.25 MiB.
