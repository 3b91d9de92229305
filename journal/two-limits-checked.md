# Two limits, checked by a sceptic

A design review held that two known issues were no bugs. Someone who had not written it then tried to refute both, from the code and on the running programs. Both hold at their core. The second also covered a bug, which is fixed.

## `restore --at` has all of a long change that had only begun

**The claim.** The change was in flight and its folders were closed, so no client saw anything that contradicts it.

A restore to the time T is right if the change can be said to have happened by T. That fails if any request sent after T still saw the earlier state. These could have:

| a way to see the earlier state | found |
|---|---|
| STATUS, SELECT, FETCH, SEARCH | Each reads the folder through `Mailbox::folder`, which waits while a long change holds it |
| POP3's RETR, and the later pieces of a FETCH, which skip that function | `Mailbox::content` makes the same check itself |
| The quota and the usage | They wait for the whole mailbox |
| A delivery that bounces for room which the change is freeing | It waits |
| A COPY or MOVE that was still counting at T, and was refused later | The restore may carry it out. But that refusal came after T, and is undone like every other later answer. It loses no mail. This is from reading, and has no test |

The test has three clients ask without a pause, by STATUS, FETCH and RETR, while 3,000 messages are expunged on slow disks. A restore to the moment of the last request that saw the mail has all of it.
One to a time between that and the reply has none. So the change took effect at one moment between its command and its reply, like any other.

An operator who picks a time from the reply may still be surprised. So the restore goes on naming the account.

## A node that missed a removal links to the removed node

**The claim.** A node that reaches nobody who knows cannot know. After a start, the link carries no mail and no token.

The first half holds. For that node, the run is the same as one in which nothing was removed, and etcd and the other nodes are down. In that run it must link, since the link is how it asks.

| a design that seems to avoid it | why it does not |
|---|---|
| No link until etcd has answered | No node could return during an outage of etcd. A node that kept running is not helped |
| Trust a peer only for a time after hearing a majority | It still trusts the removed node for that time, and a majority that is out of date renews it |
| Refuse the removal until every node has heard | The node then stays a full member, which gives it more |

**The second half was false in two ways.**

1. **A bug.** A node that knew of only three nodes did not ask at all, "since it would know of a fourth". But one whose disk is emptied knows only the three of its config.
   On 0.4.0, after a confirmed removal, the removed node's token opened such a node while etcd was down. That exception is deleted: every node waits for etcd or a majority.
   The cost is that among three nodes too, one that starts alone without etcd takes no other node's token.
2. **A limit.** The majority is counted in the list that the node has, and so includes removed nodes that still run: one of three, or two of five.
   A test shows a removed node's token opening such a node, until one that knows starts. The argument above covers this: in the run without a removal, those nodes are a majority and must work without etcd.
   `node remove` fails until every node has heard, so after its success this needs an old or empty disk as well. The fault model now says so.

**Tests.** `test_no_client_has_seen_mail_after_a_time_at_which_a_restore_lacks_it`, `test_members.MissedRemoval` and `test_members.ForgottenRemoval`.

## A node on an old disk

A node counted itself in that majority unless its disk was empty. So among three, one removed node was enough for a node on an old disk. Now every node needs a majority of the others, and the rule for empty disks is gone.

What is left needs most of the other nodes that it knows of to be removed, and to run. To the node that equals a restart while etcd is down, so only waiting for etcd would close it.
That is one line, in `knows_members`, and promise 36 allows it. It was not taken, since a node that restarts in an outage of etcd would then pass no mail on and be no third disk, which four fault tests demand.
A copy of the members in `/run` would tell an old disk from a restart of the process, but not after a reboot or in a container. That [was built later](a-start-without-witness.md#removed-nodes-as-a-majority), and in those cases the node waits.
