# A lost owner file made a full folder new

**Found by** reading, and the tester of storage.

**How it showed.** Two nodes lost `owner` while they were down, and an intact database waited. One garbled byte in a disk's `owner` closed all its copies.

**Cause.** The folder's id was in that file alone, and only a running node could write it again.

**Fix.** `owner-b` has it too. It counts only while the folder still has copies.

**Cost.** One more small file on each disk.

**Test.** `test_owner_files`.
