# A large cache took a node past its bound on memory

**What broke.** A node with one copy and a cache of 200 MiB took 322 MiB, where 264 are promised.

**Found by** an attack on [the return of huge pages](failover-was-slow-on-a-saturated-disk.md). Earlier tests had caches of 8 MiB.

**Causes.** The cache counted as room for huge pages, though it fills. And even without those, a full cache cost about a tenth more than its pages:
with 190 and 600 MiB of them the node took 289 and 733. That is probably gaps in the allocator's memory, but it was not traced.

**Fix.** Huge pages need four copies. A cache over 16 MiB leaves up to a quarter of itself for the gaps.

| one copy, 32 senders of 200 KB | bound | peak |
|---|--:|--:|
| cache of 64 MiB | 128 | 132 |
| 200 MiB | 264 | 260 |
| 1,024 MiB | 1,088 | 1,056 |

These are single runs of 0.5 to 1.3 GB. With four copies, huge pages and a cache of 4 or 200 MiB, a node stayed within its bound even before.

**Left.** The node still [creeps](allocator-took-a-node-past-its-bound.md), as the first row shows.

**Cost.** The usual cache of 1,024 MiB holds 872 MiB of pages. A node with up to three copies does less direct I/O on a virtual disk.

**Tests.** `test_a_large_cache_is_no_room_for_huge_pages`. `a_full_cache_leaves_room_for_what_a_node_with_one_copy_was_seen_to_need` holds the share
to the figures above. No test fills a large cache, since its peak is not steady enough for a verdict.
