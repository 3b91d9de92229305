# Copying files between disks mishandled a faulty old disk

**Found by** the tester of the fix that brought the copying.

**How it showed.** A read error kept a copy from leaving, unless the new disk had room for it twice. Otherwise the half-made duplicate stayed for good, with deleted accounts' mail. And the old disk's unseen damage, or a read that hung there, was held against the new disk.

**Cause.** The read error was forgotten after one round. Only an entry in the manifest led to the duplicate. Nothing checked the pages first, and the copying thread could hang on either disk.

**Fix.** The node remembers that a copy must go without its files. Each disk's task removes any duplicate that nobody works on. The copy is verified where it is before it is copied, and the old disk is read through its queue, with a deadline.

**Cost.** One more reading of each copy that changes disks. Damage that comes between that and the copying is still held against the new disk.

**Test.** `test_changing_disks.FaultyOldDisk` and `SmallNewDisk`.
