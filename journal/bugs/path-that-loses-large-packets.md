# A path that lost only large packets stopped databases for good

**What broke.** With packets over 1,000 bytes dropped around one node, its databases saved nothing
and never failed over, although the other two copies could reach each other and etcd.

**Found** by the `large_packets` tests in `tests/test_partitions.py`.

**Cause.** The handshake is small, so the link came up, stalled at the first record, was declared
silent after a second, and came up again 3 ms later. Each time the passives took the active back.

**Fix.** A new connection must carry 32 KiB each way before it counts (`cluster/src/links/trial.rs`).
Such a path is then a plain partition. That is now done [only after a link has died](../a-starts-traffic.md).
