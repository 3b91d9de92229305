# A replaced `log` cost the ring

**Found by** reading, and then shown by the tester of known bugs.

**How it showed.** A job copied `log` on each node, and later renamed the copy over it. After a restart the nodes deleted `ring`, the last file with confirmed mail.

**Cause.** The disk layer chose between the two by their lengths, and unlinked the loser unread.

**Fix.** It now keeps the loser under another name. Before a copy opens, the host recovers it read-only from each file, and keeps the one whose records reach further. The other is set aside, unless the first includes its history.

**Cost.** Two more readings of the map, at an opening at which the names differ.

**Test.** `test_rival_logs`.
