# An export synced only the last of the parent folders that it made

**Found by** a tester, from reading.

**How it showed.** It was not seen. A power cut after an export to `new/deeper/mail` could lose `new`, and so the whole export, on a file system that syncs no more than it is asked to.

**Cause.** A new folder lasts only once the folder that lists it is synced.

**Fix.** The export counts the parents that it makes, and syncs each of them and the folder above.

**Cost.** One sync for each.

**Again,** from the same tester's reading. A retry found the parents that a failed try had made, and so did not sync them. And the sync of a folder that may be written but not read failed the export after its rename.
Now an export syncs every folder above it in its file system. Such a folder cannot be opened, so there it syncs the whole file system, and [waits for other programs' writes](export-waited-for-the-whole-disk.md).
The tests are `each_folder_above_an_export_is_synced_though_an_earlier_try_made_it` and `a_parent_that_may_only_be_written_is_synced_with_its_file_system`.
