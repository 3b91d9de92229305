# One cut link made the status critical

**Found by** the tester who checked the clients' record against the promises.

**What broke.** The link between an active and one passive was cut. Mail flowed through the passive's node by relay. Yet that node said that the database
waited, pointed to `force-activate`, and failed `/readyz` and `archive flush`.

**Cause.** Mail's calls were relayed, but the operator's questions were not. Without the active's report, the status repeated what the leaderless copy was waiting for.

**Fix.** If a passive follows a node to which the asked node has no link, that passive's node fetches the active's report.
Questions for the archive's uploader (status, flush, verify and resume) and orders for the active (switch over, prefer and move) had the same fault, and go through up to two other nodes.
The passive's word alone would not do: it can follow an active that waits.

**Cost.** A new question between nodes, so the fix holds from `upgrade finish` on. With an archive, each status asks two more questions for each node that is down.

**Left.** `verify` through such a node says that the copy beyond the cut was out of reach.

**Tests.** `test_beside_cuts.Answers`.
