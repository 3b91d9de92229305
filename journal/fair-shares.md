# Fair shares

**Problem.** One account could take its database's other users from a few milliseconds to hundreds.
`candor-bench neighbours` shows it, with three greedy accounts. Each had a different cause.

| greedy account | where the neighbours waited |
|---|---|
| 15 sessions listing 100,000 messages | Behind replies of 2,000 rows, each made under the copy's lock, and in the task that reads a link for all databases |
| 500 senders | Behind megabytes of bodies, in the link and in the log's window of uncommitted records |
| 95 sessions storing long keywords | Each session took a step of the one long change in every round. The store gives room in the log to the oldest job, so a neighbour's could wait for 10 s |

Long jobs already stopped after each step. But the steps of one account could follow each other without end.

**Options.**

- *Take accounts in turn.* The queue of ready jobs is nearly always empty: the waiting is in locks, links and the disk,
  where nothing can be reordered. Rejected on paper.
- *Limit an account's sessions on each node.* Searches and body reads do so already. It cannot see that one STORE is 60 MB
  of log, and 150 nodes give an account 150 limits.
- *Let the active hold an account to a rate.* It works wherever the waiting is, because the work never gets there.

**Chosen: the rate** (`mail/src/database/shares`). Each job's cost is reckoned from the log that it wrote and the rows and
bytes that it read. An account may be 16 ms in debt. Beyond that its jobs wait in a queue of its own, and it gets half of
the time if it has few calls, or an eighth if it has a crowd: 50 or 12 MB of log a second. That is divided among the node's
databases that have such accounts, then among their accounts, down to a sixteenth. Nobody waits unless another, modest
account has used the node in the last 2 s. The node that holds the client also limits a crowd: [overload.md](overload.md).

**Measured** with `candor-bench neighbours --seconds 6 --rate 200 --dev=--tls`, three nodes on one quiet machine and disk,
before (631c177) and after. The neighbours' milliseconds, with each of three runs' p99:

| greedy account | median to save | p99 to save | p99 of the rest | its commands done |
|---|---|---|---|---|
| listing, before | 44 | 76, 95, 82 | 59, 69, 57 | 77 in 6 s |
| listing, after | 3.7 | 12, 12, 12 | 8, 6, 7 | 15 in 9 s |
| senders, before | 73 | 98, 125, 115 | 102, 105, 121 | 23,200 in 6 s |
| senders, after | 3.5 | **206**, 20, **64** | **40**, 10, 10 | 1,950 in 8 s |
| keywords, before | 22 | 393, 381, 6,774 | 8,249, 7,941, 8,531 | 3 in 13 s |
| keywords, after | 3.4 | **174**, 12, **128** | **88**, 9, **68** | 2 in 9 s |

**The limit of 25 ms is missed** by the two that write, in two runs of three. A p99 here is a run's fourth-worst save, so one
stall decides it. Its cause is not known; bursts of read-back and the kernel's clearing of huge pages show in profiles.

The basic mix pays nothing that shows: 1,730 to 1,785 operations a core-second before, and 1,774 to 1,820 after.

**Wrong guesses.**

- That steps could use the 16 ms of credit like other jobs. Ten then ran in a row under the lock. Now a step uses it all up.
- That a slower account still gets its work done. The oldest STORE always went next, and ended after its client's 10 s: one
  success in 24 s. Now a destructive change that has waited 2 s among over 32 calls of its account is refused.

**The price** is the greedy account's speed, even on a node that has time to spare. The shares are fixed, and do not follow
the disk's speed. `candor_share_delays_total` counts the waits.
