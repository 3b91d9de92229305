# With over 48 folders, catching up renumbers new ones

**Found by** the tester of clients and connectors.

**How it showed.** A user deleted one folder at the source and created another between two passes. The new one got another UIDVALIDITY, and the report said `renumbered`.

**Cause.** Only 48 folders leave a sample. Once any folder has gone, a new one without a sample may have the value of a gone one without a sample.

**Still open.** No fix was built. A gone folder's value could be listed as spent instead, but stored accounts do not say whether their list is whole, so a value could then name other mail. That takes a new stored field.

**Cost.** Apps fetch the new folder again. `--never-served` avoids that.

**Test.** `test_a_new_one_keeps_its_uidvalidity_after_one_of_very_many_was_deleted` is expected to fail.
