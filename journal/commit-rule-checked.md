# The commit rule and the twin, checked

Someone who wrote neither [the commit rule](one-commit-rule.md) nor [the twin](a-twin-on-one-disk.md) read their code against the promises, and crossed them with other features.
All three bugs came from reading. Each was shown on real nodes before it was fixed.

## Confirmed mail was lost although a stand-in had it

Every test of the rule let two disks forget their *last* writes, which an activation misses. But a controller can also drop a message's log and pages, and keep the checkpoint that follows.
No activation misses anything then. With the third copy out, the page had no source, and only an activation ever fetched log from a stand-in. So the mailbox could not be read.
It got worse when the third copy returned. It was seeded, acknowledged the log's end, and the stand-in deleted the only record. `test_stand_in_repairs` shows both, and so do two scenarios.

| question | option | verdict |
|---|---|---|
| Where does repair ask? | Where copies lend each other records | That record comes alone. A stand-in can hold log of a fork with the same epoch and position, and has no epoch ids to tell. Not built |
| | **In the walk over the ring** | Built. The walk knows the hash of the record before the hole, and takes only what follows that. A rebuild that meets a hole starts a walk, at most every 30 s |
| Whom does it ask? | The record's stand-ins | That misses one that was replaced. Not built |
| | Every node | A message to each, for each hole. Not built |
| | **Those that have told the active that they hold log** | Built. They say so every second anyway, and nothing changes while none holds any |
| When may a stand-in drop log? | **Once both passives have it and are sound** | Built. It is the rule for segments |

**What is left.** Only the active asks. If it was seeded after the hole, its log does not reach there, and the stand-in keeps the record without being asked. A hole at the very start of the ring,
right after another that nobody can fill, or in a segment, is not filled either. A drain does not wait for the copies to be sound.

## Each retry stored the message again

From four nodes on, changes wait while no third disk and no etcd answers. But two disks still committed them, and only the reply waited. So each try of a sender got `451` after 10 s, and left one more
message in the mailbox: four tries, four messages. Now no change begins once every third party has failed. Those that came before that was noticed stay in doubt, as after any failure.
Lockouts still begin, since they protect an account even unconfirmed.

## A stand-in that saved nothing was never replaced

It was passed over after it had owed log for 2 s. But a debt is forgotten 0.25 s after another disk has secured that log, so with less than four messages a second none lasted so long.
Each delivery then waited 5 ms for it, and the database had one stand-in in truth. Eight forgotten debts in a row now count the same.

## A wait that stays

An epoch is published once its opening is on two disks. If both forget it, and crash before a third has it, the database waits for an operator although no mail is missing.
One of 49 drawn runs met that, with a crash 2 ms after the publishing. Publishing only after a third disk has the opening would end it. That was not built, and the fault model lists the wait.

## Where nothing was found

| tried | result |
|---|---|
| Two to six switchovers, moves, faults and recoveries under load among five simulated nodes. Any two disks forget from some point on, and all crash | 49 seeds: the one wait, and no loss. Twelve are now `three_disks_crossed` |
| `upgrade finish` from 0.4.0 on five nodes under checked load. A passive dies in it, etcd stops, two disks forget, and all crash | No promise broken. It is now `test_finish_under_load` |
| `tests/soak`, seed 7005: five nodes for 3 minutes, 59 faults. Every copy still wrote its twin | 136,925 requests, no promise broken. The longest outage with one faulty node was 2.0 s |
| Seed 7012: five nodes for 3 minutes, 66 crashes, power cuts, lost caches and outages of etcd. Only the active wrote its twin | 84,811 requests, no promise broken. With one faulty node the longest outage was 1.1 s. With several it was 37.6 s, which we did not trace |
| Reads of a mailbox whose deliveries wait for a third party | They are answered at once. They show mail that is on two disks and not yet confirmed |
| By reading only: fences, notes after a move, clean stops, log of a given-up timeline, a restored etcd, removal, and the twin at a switchover or a power cut | Nothing. A stand-in that was down during a forcing deletes the log that was given up, which the manual now says |

Growth, several disks and full disks were not crossed with stand-ins, and nothing was timed.
