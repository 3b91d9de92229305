# Urgent commits starved the rest of the disk

**What broke.** With `CAP_SYS_NICE`, steady deliveries held reads up for 7 s, other programs' too. Sound disks were judged hung, and passed their databases round.

**Found by** an attack on [the priority of commits](failover-was-slow-on-a-saturated-disk.md), before it was released.

**Cause.** While a real-time request is queued or in flight, `mq-deadline` starts no other for up to 10 s. With many databases there always was one.

**Fix.** Every eighth commit has no priority. A copy writes one at a time, so the urgent ones soon run out, also where several nodes share the disk.

| 12 databases, 36 senders, 30 s | slowest delivery | slowest fetch | new epochs |
|---|--:|--:|--:|
| no priority | 0.8 s | 0.4 s | 0 |
| every commit | 6.7 s | 7.2 s | 23 |
| seven in eight | 1.3 s | 1.1 s | 0 |

These are single runs, on ext4 on loop devices with `mq-deadline` and `write through`, at 15 ms a request.

**Wrong guesses.** That any disk would show it. One with a volatile cache hardly did, and nor did a ring in its first lap.

**Cost.** One commit in eight waits as a read does. On a disk that commits alone saturate, other requests can still wait about eight times as long as a commit.

**Test.** `copies_that_commit_without_a_pause_soon_leave_the_disk_to_others`.
