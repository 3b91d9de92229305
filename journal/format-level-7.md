# Format level 7

**The problem.** Commit 7e042158 was released as 0.5.0, with level 6. The work on sites, cold mail and domains had been done in the belief that level 6 was still open, and had been rolled only from 0.4.0.
So it stored and sent things at level 6 that 0.5.0 cannot read. The suite could not notice: its older build was the same source, held one level down.

**How we found what had changed.** A script listed every type that derives `Serialize` in both trees, and compared them. The tagged records and the constants of levels were compared by eye.

| what had changed at level 6 | what was done |
|---|---|
| Eleven features with a constant of their own, among them cold mail, scans, withdrawals, kicks, batched votes and a link's short trial | They need level 7 |
| A message sent ahead of its look-up, and the question what a forcing keeps, which shared older constants | They have constants of their own, at 7 |
| A queued redirect's mark that the site's script wants it | It is saved only from level 7 on. 0.5.0 refuses a record with a field that it does not know |
| A stand-in's requests and answers: new fields, and new variants in the middle | They are translated on each link |
| A delivery's list of the site's sendings | The same |
| New reasons to wait, in a node's report | An older node is told the nearest one that it knows |

## Translating, or going by the cluster's level

| option | verdict |
|---|---|
| Keep the old stand-in until `upgrade finish` | Two mechanisms, and every fix to stand-ins would wait for the finish |
| Use no stand-in of the other release | An activation after a crash waits for its stand-ins, so it would never end |
| **Translate by the build at the other end of the link** | Built: `host::wire::level_six`. The state machines know one form. What 0.5.0 lacks counts as a lost message, which they must bear anyway |

## Level 5 is no longer served

Each release has served mail at its own level and the one before. So the delivery in steps, the gate on `enotify`, and three smaller branches for 0.4.0 are deleted.

The commit rule of level 5 is still there (`host::level_five`, `router::third_parties`). Only the few changes that raise an older cluster use it. We began to delete it and stopped:
three of the simulator's searches for sabotage need commits on two disks to show their bug, and every seed would have shifted while the commit rule itself was being mended. It can go once they have another way.

## The tests roll from the real release

`scripts/build-previous-release` builds 7e042158 from the history. A shallow clone lacks that commit. It gets the former stand-in, and three tests are skipped there, which the script says.
The fixtures called `0.5.0-*` had been written by the later source, and are replaced by those of the real build.
