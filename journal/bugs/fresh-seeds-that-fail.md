# Fresh seeds that failed

**Found by** the simulator. Commit c53f2f17 ran seeds from 1082250000: 20,000 of `forced`, over 16,000 of `cluster` and over 12,000 of `moving`. Eleven failed.
Any change of timing alters a seed's course, so each fix below was tried on a build that had none of the later changes to failover.

| Seeds | Failure | Cause, and fix |
|---|---|---|
| `moving` 1082254629, `forced` 1082260641 | A gap lay in no page | [Fixed earlier](a-gap-outlived-its-page.md) |
| `moving` 1082260368 | Copies waited for good after etcd went back | A copy had missed two moves, and took the active for a stranger. Only copies that had been replaced were told the later placement. Now any copy that is behind is told |
| `moving` 1082261357 | The same | The record waited for the new copy of a closing move. That node had saved that the move was cancelled, so it ran no copy. Now it runs one for a doubted record, and tells the others |
| `moving` 1082260088 | A move never ended | A copy that had just left missed the hint that it was to join again. Now it reads the record when the active treats it as joining |
| `cluster` 1082264163 | A copy dropped a record that a cut-off node never had | The checker's fault. It measured the segments on a disk that was dropping writes, and so saw room that the copy could not know of |
| `forced` 1082260197, `moving` 1082251791 | A hang | Two documented waits for a second order to force. The simulated operator now gives it |
| `forced` 1082251756, 1082258575 | A hang | By their stories, the first of those waits. They no longer failed on the build that was tried |
| `forced` 1082257506 | The checker of histories ran out of steps | Of 24 changes in doubt only the second had taken effect, and the search was trying every order after the first. It now also tries few at a time. With that, the run of c53f2f17 passes |

**Cost.** A few small messages while a copy has no active. A run that hangs now has its history judged too.

## From seed 2027010900, on 0c477f6b

Over 14,000 each of `cluster` and `forced` ran, and over 10,000 of `moving`. Six failed.

| Seeds | Failure | Cause, and fix |
|---|---|---|
| `moving` 2027015850, 2027017478 | A move never ended | The record still named a node without a copy, so it was kept empty when it joined. Fixed, with a scenario |
| `moving` 2027016336 | It never became quiet | [Fixed](late-repair-waited-twice-for-its-read-back.md) |
| `moving` 2027018145 | No active | The documented wait beside two empty copies. The simulated operator now forces |
| `cluster` 2027023127 | A copy with a full and lying disk was seeded, and dropped a record whose page another new copy had not read back | The checker's fault. The disk had lost that segment. The copy wrote a new one of the same name, which failed and was removed, and the checker took that for the old one. It now lists the segments at each opening |
| `cluster` 2027024849 | It never became quiet | A copy went on asking its peers for the gaps of damaged segments that it had deleted, for seconds each. It now drops those gaps: `the_gaps_of_segments_that_are_deleted_are_no_longer_asked_for` |

On 0f838550, `forced` 2027037757 was the checker's fault too. A copy had made a page from its torn bytes and its log, and so never read it whole. That now counts, and the seed passes.

## From seed 2027030000, on 0f838550

20,000 each of `cluster` and `forced` ran, and over 14,000 of `moving`. Six failed, one of which is above.

| Seeds | Failure | Cause, and fix |
|---|---|---|
| `forced` 2027036730, 2027039620 | It never became quiet | The simulator's fault. Those databases had 375 and 650 MiB, and the scrubber's last pass took most or all of the 30 s. It now waits for that pass, as long as its rate explains. Both pass |
| `forced` 2027048410 | The same | Not replayed |
| `moving` 2027040047 | No active | The documented wait after an interrupted forcing. The simulated operator looked for the loss once, in a moment when none is shown. It now keeps looking, and the seed passes |
| `moving` 2027035797 | No active | [Fixed](late-swap-left-copies-waiting-for-one-that-had-left.md) |
