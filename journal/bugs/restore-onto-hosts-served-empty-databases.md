# A restore onto hosts with racks served empty databases

**Found by** a review of 509fc70.

**What broke.** Following the guide, some databases came online empty, and their mail bounced. The guide also left out `candor
certify`.

**Cause.** A restore placed the copies as for the first count of nodes, without racks. The configs placed them elsewhere, and
three nodes that find no files start a database anew.

**Fix.** `candor restore --hosts` takes the list that `candor init` gets. The new cluster's id is tied to that layout, so every
node refuses another. Each restored folder has an owner file.

**Tests.** `test_the_guide_brings_every_database_to_hosts_in_racks`,
`a_restored_cluster_refuses_another_layout_even_in_an_empty_folder`.

**Cost.** A restored cluster's id has 56 random bits.

**Wrong guesses.** That a `layout` file in each restored folder would do. Further hosts have no such folder, and can hold a whole
database.
