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

**The price** is the greedy account's speed, even on a node that has time to spare. One whose long changes then take
over 10 s hears "try again", and they happen once or not at all, as before. `candor_share_delays_total` counts the waits.
