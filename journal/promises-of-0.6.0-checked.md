# The promises of 0.6.0, checked

A second reader compared the [promises](../docs/reference/promise-list.md) and the [fault model](../docs/fault-model.md) with those of commit 09d584d5. Nothing was run, and no design below was tried.
The verdicts are model-labelled. Those on the tests are in [changed-tests.md](changed-tests.md).

## Promises that became weaker

| promise | how | needed? |
|---|---|---|
| 20 | An idler at rest makes a call in two minutes, in place of none | **No.** The bug behind it has its own fix. This is a precaution, at a cost that was not measured |
| 35 | After a power cut while a copy is out, a stand-in that has lost its disk needs `coordinator vouch` | Yes. An empty folder proves nothing |
| 36 | One more kind of request needs etcd: a change that enters a second range of UIDs | **Not in that form:** see below |
| 36 | Beside a drained fourth node, changes wait once etcd and a passive are down | **No.** The record could go on naming a drained node while there is no other. It is a known issue |
| 40 | Among three nodes a slow passive is waited for. One that is too little slower to be suspected slows every change, for good | Yes, by the rule of three disks |
| 47 | Full stand-ins put off new mail | Yes, by that rule |
| 122, 148 | After a forcing or a restore, all mail and logins wait for the operator | Yes, [by that decision](waiting-for-the-operator.md) |
| 123 | Builds run together from level 6 on, in place of 5 | Yes: each release serves two levels |

Promises 2, 4, 17 and 197 became stronger, and so did 148 for scripts and addresses.
But 148 still says that no lockout is undone unseen. The list may lack one, and confirming then lets that person in. The promise should say that the operator sees the wait, and not each order.
Promises 2 and 50 do not name the known issue that [an unmounted third copy loses its tail](bugs/an-unmounted-third-copy-loses-its-tail.md), which goes against both.

## Rows that the fault model gained

| row | can a design avoid it? |
|---|---|
| Only a closing move's seeded copy has the mail, so the database must be forced | **Yes.** The mail is whole on a copy that the record names. That copy could finish the move and claim, with no operator and no new UIDVALIDITY. It is an open bug, and belongs in the known issues |
| A change that passes a multiple of 32,768 UIDs waits for etcd | **Mostly.** From four nodes on, the nodes that vouch could hold the reservation. Among three, the third node could while it is up. The wait must stay only while that node and etcd are both out |
| A third node that returned while etcd was down helps only if it is up within 2 s of the start | **In part.** The two that start must go on beside a dead node. But the active could save, outside its copy, that the third is back, and a start would then wait for it. That fails only where this file is forgotten too |
| A stand-in runs in another data folder, while a copy was out or a second disk is missing | No. It may alone have had the last mail |
| A copy that served alone has restarted, and no stand-in answers | No. One disk cannot prove its own end |
| New mail waits while a copy is out and no stand-in has room | No, unless it goes on two disks |
| Readers wait for a mailbox whose last change has no trace | Only by keeping the mailbox's earlier state readable, which costs much for a rare wait |
| All mail and logins wait after a forcing or a restore | No. Nothing proves the list of undone changes whole |
