# One sync and lone copies, checked

Someone who had not written them read [one sync on each disk](one-sync-on-each-disk.md), [saving beside the look-up](hiding-rcpt.md#saving-beside-the-look-up),
[the lone copy](a-lone-copy-goes-on.md) and the shorter failover, and crossed them on running clusters.

## Found

| find | cause | now |
|---|---|---|
| A copy that served alone took 16 pipelined messages, and then gave each short one `451` after 8 s | An active without an acker counted as stalled, and so began no guess. The two features were written apart | Fixed |
| `site gone --accept-data-loss` forced on a lone copy whose files were away. That gave up the whole database, and it exited with 0 | The runbook advises that option for missing votes, and one word covered both | That command forces only where no loss is known. `force-activate` does the rest |
| A node could see etcd's revision go back, and then forget it | To rule out an early status, it looked again, and judged only the second look. Other writes could make up for the revision meanwhile | Only a short raft log is looked at again |
| With the lone copy's node dead, a forcing showed a preview, and then failed after 25 s with "try again", each time | The replica's rule refused it, and the command did not know that rule | It says at once to start that node, if need be empty |
| The status said "can save no mail" of a copy that served alone | It counted copies | Fixed |

The guarantors could fence a lone copy whose node is dead, and with the old copies they have all its log. Going on without a forcing there would need the model first, and was not built.

## Tried, with nothing found

| what | result |
|---|---|
| Pipelined mail to five nodes, through six kills and two pauses, most of them of an active, each after a checkpoint | All 5,579 messages got `250`, and each was stored once |
| Guesses for a renamed, suspended, deleted and full account, for aliases, details and capitals | Each went where a look-up sends it |
| Aliases and unknown names while one database's disks were full | `250` and `550`, as without a guess |
| A power cut takes the end of the active's log, and the others are forced on | Its set-aside copy had the mail from `stand-in/`. That is now a test |
| While a copy serves alone: its disk goes back; its whole site crashes; each stand-in restarts; etcd stops; the other site returns, and then the copy dies | All mail, and the same UIDVALIDITY wherever it was compared |
| etcd's files go back to before `site gone`, and the lost site starts without the lone copy | The database waited, and had all mail once that copy was back |

Only read: several disks, moves, scripts, the root's new field under release 0.4.0, calls that are repeated at etcd's new leader, and refusing mail at once.

**A cost that was not measured.** A guess for an unknown address leaves a receipt, so such a message now takes a commit.
