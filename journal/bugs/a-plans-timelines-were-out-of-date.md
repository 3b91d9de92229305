# A fleet's restore showed a lower UIDVALIDITY than its source had

**Found by** a reader of the code, as a lead.

**What broke.** The source forced a database twice after the plan was made. An account that had moved there since the restore's time fell by 8,388,605.

**Cause.** The other databases' timelines were read only for the plan.

**Fix.** Each node reads them again. If it cannot within 15 s, it logs that and goes by the plan, so that no database waits for another's part of the archive.

**Cost.** In a cluster that has grown, each node lists every database's timelines once.

**Tests.** `test_a_fleets_restore_shows_higher_uidvalidities_than_the_source_did`.
