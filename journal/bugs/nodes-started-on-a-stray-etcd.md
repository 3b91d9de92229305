# Nodes started on a stray etcd

A node used a cluster that answered from fewer than half of the servers, unless it was empty. One write by another user of etcd, or
`snapshot restore` on a single member, made a stray pass. With the two real members down, three restarted nodes took mail and failed over
on the stray, and then went back to the real cluster's older records, with no restore noticed. No mail was lost in those two runs:
the database waited for the copy with the newest epoch. But it turns a wrong repair of etcd into an unseen restore.

Such a minority is now used only if it has keys under `/candor/`, and its raft log is no shorter than its revision.

Rejected: comparing etcd's own list of members with the configured servers. It would catch every stray, but also stop the nodes of an etcd
that was shrunk to one member while their configs list three.

**What remains.** A stray that an earlier release has filled passes. So does a restored one whose raft log has since outgrown its revision.

Tests: the three `test_nodes_*` in `tests/test_etcd_endpoints.py`. The first two failed before.
