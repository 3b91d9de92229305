# UIDs that every disk had forgotten were given out again

**Found by** review. Both disks that held a message forgot it and restarted, before etcd had a note of it. The next message got its UID, under the same UIDVALIDITY.

**Cause.** An activation that rests on restarted disks alone cannot know that the log's end is the real one, yet went on with the old UIDNEXT.

**Fix.** Such an activation publishes, as `skips`, how many epochs the log has. That rises even if etcd is wiped, and is saved before any mail is taken. Each folder
remembers how much of it it has heeded. It skips 2^20 MODSEQs a step at its next change, and 2^16 UIDs a step at its next arrival, so a skip that is itself forgotten is
passed by the next. Reads, changes that change nothing, and transfers skip nothing. A skip takes at most half of the UIDs that are left.
The tests are `two_liars::uids_that_every_disk_has_forgotten_are_not_given_out_again` and `mail::model::tests::skips`.

**Wrong guesses.** A fixed skip repeats itself if the disks forget twice. One count for both numbers would raise UIDNEXT at a change of flags, which IMAP forbids.

**Cost.** Gaps in UIDs after a restart of all nodes, a restore from the archive, or a failover on a restored etcd. From then on new folders too begin far above 1, since a forgotten folder
may have had their UIDVALIDITY. The record has a new optional field, and a folder that has skipped a few more bytes. Older ones stay readable.
It is not enough if one folder had over 65,536 arrivals that were all forgotten.
