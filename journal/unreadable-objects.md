# What an archive's answers prove

Two assumptions about object stores were wrong, and each could block a restore. Both were found from public reports on SeaweedFS and MinIO, and shown on a mock of such a store.

## An error is not always an outage

A store whose disk has spoiled an object still lists it, and answers a read with an error, or with 200 and no body. Every such failure counted as an outage.
So `archive verify` neither named nor replaced the object, and `--accept-data-loss` restored nothing at all.

The opposite mistake is worse, since a restore may give mail up for a damaged object. So the rule asks for evidence about that one object:

| what is seen | verdict |
|---|---|
| Silence, 503 or 429 | An outage |
| Any other failure, and the history's label and descriptions cannot be read either | An outage |
| An answer that breaks off after some new bytes | The read goes on from there |
| Four failures in a row, each beside a successful read of another object of that history | The object is unreadable |

A node takes 1.5 s for the four, and a restore 15 s. The verdict is remembered for ten minutes, in which one failure is enough, since a pack is read in many parts.

| option | why not |
|---|---|
| Go by the status: 500 and 403 are damage | Expired credentials give 403 for everything, and a restore would give everything up |
| Take a listing or a HEAD as the sign of life | Those need other permissions than a read, and often another server |
| Count every broken answer as a failure | A link that drops long answers serves the small label and no pack, so all packs would count as damaged |
| Let an unreadable object prove that a page is lost | The store may get it back, or it may be in cold storage. `user salvage` waits until the operator deletes it |

**What remains.** A store that answers 503 for a lost object is still taken to be overloaded. The error names the object, and deleting it ends the wait.

## A listed folder may be empty

With versioning on, SeaweedFS lists a folder for good. An empty one passed for a database, a timeline, a history or a remnant, so `flush` and `discard` never succeeded.
Wherever a folder stands for one of those, a bucket is now searched for one object in it. On a file system Candor removes the folders that it empties, so an empty one there is still a sign of lost files.

The first version made that check for a page's repair too, and broke the test that holds one page to seven requests. An empty timeline does no harm to a search, so repair goes without it.

## Pruning that never came

The first round of upkeep waits five minutes, so that it adds no load to a failover. Nodes that never ran so long never pruned.
Now `pruned/<database>` in the archive holds the time at which a pruning last finished, blanking included, and a session prunes at once if that is over a day ago.
The note lies outside the timeline's folder, where release 0.4.0 neither reads it nor leaves it behind. A note in the data folder would not follow the uploader from node to node.

**Tests.** `test_faulty_buckets`, `an_overdue_pruning_runs_at_the_start_and_only_once`, `sessions_of_ten_seconds_remove_an_outdated_page`.
