# An export synced only the last of the parent folders that it made

**Found by** a tester, from reading.

**How it showed.** It was not seen. A power cut after an export to `new/deeper/mail` could lose `new`, and so the whole export, on a file system that syncs no more than it is asked to.

**Cause.** A new folder lasts only once the folder that lists it is synced.

**Fix.** The export counts the parents that it makes, and syncs each of them and the folder above.

**Cost.** One sync for each.

**Test.** `each_folder_that_an_export_gives_a_new_entry_is_synced`.
