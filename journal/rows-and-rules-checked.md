# The fault model's new rows, and the new rules and threads, checked

Someone who had written none of it read the code. The verdicts are model-labelled. Those on changed tests are in [changed-tests.md](changed-tests.md).

## The rows of the fault model

A row belongs there only if no design avoids the harm. Waiting and refusing are designs, and neither a cost nor a promise of our own choosing is a reason.

| row | verdict |
|---|---|
| A rename after every disk and etcd forgot the name's holder | **Fails.** The two histories are equal, but one act is safe in both: to renumber. Release 0.4.0 did that. The argument rests on promise 145, which only this release has widened |
| A restore for `candor dev` lacks a lockout that got 503 | **Fails.** Logins could wait for `confirm-accounts`, as they do on real hosts. That `candor dev` serves at once is our choice |
| A forcing lowers a UIDVALIDITY above 3,221,225,472 | **Fails** but for the very top. Its test uses 4.0 billion, and [a higher bound](validity-marks.md) kept that rising through three forcings. Only a value with no higher one left stays in the fault model |
| Two disks forget more than the stand-in had room for | **Fails.** The room is a share that we choose, and new mail could wait once it is used up |
| Both holders lose a cold object, and the three rows that were reworded | **Hold.** Every file that had the bytes is gone, and any number of files can be destroyed |

The four that fail are known issues again. The older row "No third disk was in reach" holds only among three nodes, where mail must flow with one down. In a larger cluster mail could wait. It was left as it is.

## What was found

**A confirmed lockout or rename could be undone unseen, with etcd sound.** Suspend a user, and put all three disks back before etcd's next regular note, which comes every 3 s. The database went on, and the user logged in.
After a rename, the name's next holder showed the very same UIDVALIDITY. etcd had the order's own note, but only a forcing reads those. Both were shown on real nodes, where a forgotten creation made the database wait.

| option | verdict |
|---|---|
| An activation reads the orders' notes too | It leaves no gap, but changes the activation and its model. Not built |
| **The order's reply waits for a note of its commit, as a creation's does** | Built. The order is in force meanwhile. It waits for 2 s at most, and not at all once the note has failed |

That is one more write to etcd for each order, and two for a rename. It was not timed. A gap is left if that note fails or is late, and the order's own succeeds. The active tries again every 0.1 s.

**A stopping node's copies went on working.** A stop puts deleted files back, and nothing may write to them meanwhile. Ending the old runtime had stopped the copies. `Threads::halt` stopped only the pools' turns, and a copy's timers are plain tasks.
It now stops those too. This was found by reading, and only the pool has a test.

**One more by reading, not shown.** A forcing counts the nodes that remember against today's members. An order that got 503 lies on a majority of that day's members.
If all of those are lost before etcd has the note, and some are then removed, the others may pass for enough. Among five nodes one removal will do. It is a known issue.

## Where nothing was found

These were only read.

| part | what was looked for |
|---|---|
| The quick refusal | A change in doubt that is called not done. It refuses a change only before its first sending, and no caller sends again after `InDoubt`. Release 0.4.0 knows the probe's query |
| LMTP's refusal after the dot | A wrong count of replies, after earlier recipients were refused or with a message that is too big. The look-up and the change can now both wait after the dot, 250 s each, which is within Postfix's 600 s |
| LIST | A match outside the start that is read: INBOX in other cases, prefixes, several patterns, usual uses, and a rename under way |
| The pools | A lost wake-up, a frame after its link's `down`, work that overtakes the inbox, a result for an earlier opening, and a panic that only ends its task |
| Removals | A majority that counts the node itself |
