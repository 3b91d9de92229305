# A copy of a cluster wrote into production's archive

**Found by** a review of 509fc70.

**What broke.** A copy that was made as the README says added its own log to production's history. Restores mixed the two, and
repair served the copy's mail in production, since a page's number and version then named two contents.

**Cause.** A history was named by the cluster's id alone, which a copy must keep.

**Fix.** The description names an owner, which follows from the `peer_secret`. Another owner neither writes nor repairs from
there, until `candor archive claim`. An uploader also stops if the archive has a later timeline than its own. A copy that keeps
the `peer_secret`, against the README, is still noticed only as before.

**Tests.** `a_copy_of_the_cluster_uses_the_archive_only_once_it_has_claimed_it`,
`a_flush_fails_once_a_clone_has_opened_a_later_timeline`.

**Cost.** The description has 16 more bytes, and earlier programs cannot read it. One without them is taken over by the first
cluster that runs. After a change of `peer_secret`, archiving and repair from the archive stop, with an alert, until the claim.
Repair reads the description once a second.

**Wrong guesses.** That etcd or the addresses could tell the two apart. Production changes both, and a copy may restore
production's etcd.

**Later.** The tester of the operator's tools rehearsed an upgrade from 509fc70 on a copy, which then labelled production's archive. The same held for 633bdd2: a node labelled
the archive that its `known-archive` file named, and a copy has that file too. Now no node labels one by itself. That costs one `archive claim` in such an upgrade, and the nodes keep their log until then.
`candor dev` still gives the order, since a copy of its folder has the coordinator's files, which no release can tell apart. `test_fixtures.Interrupted` shows the fix.
