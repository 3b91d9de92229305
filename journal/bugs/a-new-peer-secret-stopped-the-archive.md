# A new `peer_secret` stopped the archive

The archive's label has a fingerprint of `peer_secret`, to shut out copies of the cluster. When the secret was changed as the manual says,
the last restart of round 2 left no node with the old one. Nothing was archived or repaired from there until `archive claim`.

A node now also accepts the fingerprints of `other_peer_secrets`, and writes its own into the label once after its start. The last node
to restart in round 2 has the new secret, so the label ends with it. Writing at every check was rejected: through round 2, all nodes
would keep replacing the label, and one could undo a claim.

Test: `test_the_archive_follows_a_change_of_the_peer_secret`. It failed before, at the end of round 2.
