# No node where a cache may answer the read-back

**The problem.** A copy gives up a page's log once it has [read the page back](read-back.md). On ZFS, NFS, FUSE and tmpfs, and on a file system that the kernel tells nothing about, a cache that
Candor cannot evict may answer that read. A lost write is then found after its log has gone, and if all three disks lose it alike, only an archive has the page. A warning in the status was all that there was.

| option | verdict |
|---|---|
| Keep all log there | The disk fills |
| Keep the warning | The default loses mail in a case that is otherwise covered |
| **Refuse to start, unless `allow_unconfirmed_reads = true`** | Chosen |

The node looks at its `owner` file and at each copy's page file, since a copy's folder can be a mount point. It looks once, as it starts. What is mounted later gets the warning.

`candor dev` must run on FUSE and tmpfs, so it writes that line. With the built-in coordinator, which only `candor dev` has, it is also the default. So the `command` of a node in an older
folder still starts.
