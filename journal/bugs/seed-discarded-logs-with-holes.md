# A seed discarded two logs that between them were whole

**What broke.** A copy was seeded, fetched its pages, and became active. Half a second later all three
nodes lost power, each with holes in different records of its log. The seeded copy came back without
some of the pages that it had just fetched. The log of the other two now ended, at their holes, before
its own began. So it led, and seeded both. Three pages were left with no source.

**Found** by the cluster simulation, on seed 23012352.

**Cause.** The last changes to those pages were in the two older logs, beyond the holes, and each log
had what the other lacked. But only a candidate joined logs, and only from its own end on. A seed
threw the islands away, trusting its sender to have their effect.

**Fix.** A seed says whether its sender lacks pages. If it does, the receiver first follows the seed's
history as far as its own islands and the other copies' logs go, and applies that (`replica::bridge`).
While it holds islands of that history, it gives them up only once every copy has said that it cannot
fill the hole. The database may have to wait for that.

**Left.** The wait is wider than need be: any page that the sender lacks causes it, even one that the islands do
not touch. And the sender tells only of losses that it has found. Both take more than one harmed copy.

**Tests.** The scenarios in `cluster_scenarios/seeds.rs`.
