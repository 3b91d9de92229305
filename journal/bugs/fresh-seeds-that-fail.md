# Fresh seeds that fail (open)

Commit c53f2f17 ran seeds from 1082250000: 20,000 of `forced`, over 16,000 of `cluster` and over 12,000 of `moving`. The last two were stopped for lack of time.
Eleven failed. The causes are from reading their stories, and only the first has a test. A run that hangs ends before the last check of its history.

| Seeds | Failure | Finding |
|---|---|---|
| `moving` 1082254629, `forced` 1082260641 | A gap lay in no page | [Fixed](a-gap-outlived-its-page.md). No mail was lost, and both seeds pass with the fix |
| `forced` 1082257506 | The checker of histories ran out of steps | No verdict, nor with fifty times the limit, before time or memory ran out. A wrong answer is not ruled out |
| `forced` 1082251756, 1082258575 | A hang | A forcing was cut off between its claim and its publishing. That waits by design, and the simulated operator does not order it again once the faults have ended |
| `forced` 1082260197 | A hang | Its last record looks like those. Not replayed |
| `moving` 1082251791 | A hang | etcd went back to before a forcing and a move: [a known wait](left-out-copies-went-on-after-a-restore.md) |
| `moving` 1082260368, 1082261357 | A hang | Copies wait because etcd was restored. Cause unknown |
| `moving` 1082260088 | A move does not end | The database has an active. Cause unknown |
| `cluster` 1082264163 | A copy dropped a record that a cut-off node never had | It had read those pages back, and had just said that it gives up log for lack of room. The checker excuses that, but not for this record. Why is unknown |
