# A lost write of the map outlived its log

**Found by** review. Two disks each dropped one write of the flush map while the third node was away. After a lap of the
ring and a restart the database waited, and forcing left 2 of 28 messages.

**Cause.** A map is a chain of deltas, so one lost frame cuts off all later ones. Pages were read back before their log went,
but the map and the root were not. And recovery replayed only the ring, though the segments had every record.

**Fix.** Each batch also reads back the root and the map's new frames (`store::map_read_back`). If they are wrong they are written
afresh; if they are wrong again, the log is a last source and goes to segments. Recovery rolls an old map forward through the segments
(`recovery::roll`), which also covers caches that fooled the read-back while a copy was away. Log that changes no page now belongs to a batch,
so that segments have no gaps. The tests are `cluster_scenarios::lost_maps`, each also run with its defence taken out.

**Wrong guess.** Writing a new snapshot at each failure destroyed the last good map: the second one went into the file that the disk's old
root still named. A snapshot now first looks which map a start would load, and spares that.

**Cost.** Two or more small reads for each sixteenth of the ring. Each snapshot reads the last map once, and is itself read with each batch
that was in the ring when it was written. A disk that never takes its map fills its share for kept log, and then takes no new mail. No format changes.
