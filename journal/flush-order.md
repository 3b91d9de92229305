# No flush-order dependencies, and a checksum in every change

Figures: `cargo bench -p candor-store --bench tree_costs --bench lost_writes`. Trees and store are
real, on a disk in memory. The alternatives were not built: their bytes are counted from the pages
that the same transactions touched.

## Must one page reach the disk before another?

ESE's splits and merges once did not log the rows that they moved. Redo read them from the source
page, so the destination had to be written before the source was overwritten. A format change in
2007 dropped this: the records now carry the source page's earlier image.

A disk that loses or reorders writes can't be held to such an order, and one bad page would spoil
the redo of another. So a change is only offsets and bytes for one page (`change.rs`), a split logs
what it moves, and pages are written in any order.

The price, in log bytes, over 100,000 inserts of one transaction each:

| tree | a plain insert | splits | extra a split | extra an insert |
|---|--:|--:|--:|--:|
| one mailbox, rising UIDs, 200-byte values | 375 | 1,315 | 154 | 2 |
| 12,500 mailboxes in one tree, 200-byte values | 426 | 1,938 | 8,984 | 174 |
| random 16-byte keys, 8-byte values | 579 | 255 | 8,216 | 21 |

"Extra" includes the parent and the allocation, so it is an upper bound on the moved bytes. Appends
move nothing. The worst row adds 41% to an insert's log, which is 0.2% of a 75 KB message.

Copying bytes has a second price: a 24-byte entry with a random key logs 579 bytes, because the
slots after it shift.

## The four orders that remain

A lying disk can break each of them, so each is checked. Paths are in `crates/store/src`.

| order | kept by | checked after a restart by |
|---|---|---|
| log before page | `Store::apply` takes only records that are committed and durable | `Pager::examine`: a version beyond the log is `Damage::Ahead`, and is not redone over. It raises `known_commit` |
| page before map | `checkpoint::persist` syncs the pages first | `Pager::examine`: a page older than the map is `Stale` or `Blank` |
| map before root | `map::append` syncs before `Root::write` | `map::read`: the frames must chain to the root's hash. If not, `recovery::load_map` reports it and takes an earlier map |
| root before log reuse | `Store::fits_in_ring` | `log::scan`: the records on both sides of the checkpoint must match the root's hash. A later lap raises `known_commit`, and the copy refuses to lead |

The last two are checked while the copy opens. Opening reads no pages, so the first two are checked
when a page is next read, by a job, a flush or a full check.

## Torn pages

A power cut tears pages on honest disks too. Copies apply the same log and write the same pages at
about the same time, so one cut can tear a page on all three, and a replica is no answer.

Byte-copy redo can mend a tear: a byte that differs between the old and the new image is in some
change since the checkpoint, and every other byte is right in both. But a torn page has no version
to trust, so redo can't tell a tear from other damage, and would seal a wrong page as good. So each
change carries the checksum of the page that results. `Redo::replay_over` applies the changes to
whatever the disk holds, and keeps the result only if it matches. It rebuilt 100 of 100 pages that
were random mixes of old and new sectors.

Ten minutes of one database at peak (2.7 M index entries; 3,750 deliveries of 75 KB and 11,250 flag
changes; a checkpoint a minute) wrote 314 MB of log and 615 MB of pages:

| option | extra | of log and pages |
|---|--:|--:|
| **16 bytes in each of 47,832 changes** | **0.77 MB** | **0.08%** |
| a full-page image at the first edit after a checkpoint, uncompressed; none for fresh pages | 253 MB | 27% |
| a double-write file | 615 MB | 66% |

What we give up: a full-page image also mends a recently changed page whose other bytes are damaged.
Our redo only notices that, and the page then needs a patch.
