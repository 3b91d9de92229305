# Logs on disks with little room had no twin

**Found by** the second reader of the fault model.

**How it showed.** On disks with under 1 GiB free, logs that were truncated just before a crash lost confirmed mail.

**Cause.** A twin took a whole ring, so it was deleted when room was short.

**Fix.** With under 512 MiB free a twin becomes *short* (`disk/twin/room.rs`). It keeps the log's offsets, but has blocks only from the checkpoint on: 8 MiB, or 4 on a crowded disk, which count as taken.
At each sample it zeroes and gives up what lies behind the checkpoint, and reserves as much ahead. Its copy makes a checkpoint after three eighths of that, and writers wait at three quarters.
While a twin cannot get blocks for the next quarter, its copy reports a full disk, so new mail waits and deleting goes on.

**Options.** Reserving a second ring [had stopped small disks from taking mail](../a-second-log-file.md). A small ring of its own would need no holes, but zeroing or mending old log would overwrite its newest records.

**Cost.** Each copy takes up to 8 MiB more of a small disk: one of 160 MiB took 68 MB of mail. With a short twin, commits go through threads, the log is written three times, and checkpoints are 5 to 20 times as frequent under load.

**Left.** Deletions on a disk with no free block may be in the log alone. A twin that has outgrown its reserve is still deleted if the disk refuses the checkpoint that would shrink it.

**Tests.** `test_so_do_logs_on_disks_too_small_for_two_rings` and `test_they_give_their_room_to_a_disk_that_fills_and_come_back`, in `test_twins`.
