# When the file system caches direct I/O

**Problem.** A check that the kernel's cache answers says nothing about the disk. On ext4 with `data=journal` we zeroed
1,000 pages on the device, and `verify` said "none bad". Read-back was fooled alike, so the log that could have rebuilt
those pages was recycled. That file system accepts `O_DIRECT` and ignores it. Our own fallback, for a refused `O_DIRECT`, had the same flaw.

**Measured** on Linux 7.3: write 64 blocks with `O_DIRECT`, read them again, and count those that came from the device.

| file system | alignment from `statx` | just read | evict, read | sync, evict, read |
|---|---|---|---|---|
| ext4, XFS | 512 | 64 | 64 | 64 |
| ext4 with `data=journal` | 0 | 0 | 0 | 64 |
| btrfs | no answer | 64, but not for compressed extents | 64 | 64 |
| tmpfs | no answer | 0 | 0 | 0 |

Overlayfs passes on the answer and the behaviour of the file system below it.

**Chosen.** Each file is judged as it is opened, by `statx` and the type of its file system (`disk::page_cache`).
It counts as *direct* only on evidence, and then nothing is added. Otherwise every read first evicts its bytes, and if they
were written since the last such sync, it syncs first, since dirty pages stay. Those files never use io_uring. On ZFS, NFS, FUSE
and tmpfs we can't know what answers: the node says *unconfirmed* in its log, its status and `verify`.

- All reads evict, not only the checks. Every read is a check, and the node has a cache of its own.
- The kernel reports a failed sync once. If a read's sync takes that report, it is kept for the next real sync.

**Not chosen.** Refusing to start: tests and trials run on FUSE and tmpfs, and no damaged page is served there either. A probe file,
judged by `/proc/self/io`: it needs room on the disk, and misses `chattr +j` and compression, which go by file. Asking `mincore` whether
the eviction worked: it needs unsafe code, and would only add pages that another program has mapped. ZFS and NFS were not tried.

**Wrong guess.** That `POSIX_FADV_DONTNEED` alone would do. It only starts writing dirty pages out.
