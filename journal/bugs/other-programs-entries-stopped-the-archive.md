# Other programs' entries stopped the archive, and so did stores that lack a call

**Found by** the same tester of public reports, by reading. A file such as a Mac's `Icon\r`, a link that loops, or a key with `//` made a restore and a flush fail. `discard` deleted entries that were not Candor's, or never finished.
Every deletion needed `DeleteObjects`, and `resume` needed `CopyObject`.

**Cause.** The library fails a whole listing for one name that is no path of its own. It also takes a listing that is cut short without a token for a whole one.

**Fix.** No listing shows a name that Candor could not have written (`bucket::listing`). A folder is listed by our own code, which follows no link when it lists for a deletion.
An S3 listing loses its unusable keys before the library parses it (`bucket::s3_answers`). Objects are deleted singly, and are read and written again if the store cannot copy. `archive begin` and `doctor` try the calls that nothing can replace.

**What stays.** An entry whose name has only lower-case letters, digits and hyphens passes for Candor's: readers ignore it, and `discard` deletes it with its history.

**Cost.** Eight requests at `archive begin`. Credentials that may not delete are now refused there.

**Test.** `test_archive_stores`, and the tests of `s3_answers`.
