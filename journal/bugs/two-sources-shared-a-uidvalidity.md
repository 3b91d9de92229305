# Two sources with one UIDVALIDITY reused an address's UIDs

**Found by** a long run of the model of accounts' lives.

**How it showed.** An account was migrated, deleted and added again. It was then migrated from another source with the same UIDVALIDITY, and UID 1 was another message.

**Cause.** A value counted as spent only once Candor had given out UIDs under it, so that a rehearsed migration keeps its values. Nothing said which source it was from.

**Fix.** From level 5 on, a folder that is filled afresh leaves a sample: the UID, date and size of its first and last message. The address keeps those when its account is deleted.
A later folder with that value gets a fresh one before any session sees it, if it has other mail under either UID, or any below the first.

**Not chosen.** Spending every value at a deletion would make all apps download everything after each rehearsal.

**Cost.** About 30 bytes a folder, and one more query for each folder that is filled afresh.

**The second fix.** A sample could miss, and a miss passed for the same source: if that had neither UID, if the folder was empty at the first pass, beyond 48 folders,
for folders that share a value, and for a folder that its user had deleted. Now every pass brings the sample up to the highest UID, and a sample has a hash of the folder's name.
A value is kept only with a reason: the message under the highest UID is the same, or no unknown mail lies or can come below it. All else gets a fresh value, unless `--never-served` is given.

That costs a rehearsed migration the option, if a folder's newest message has gone at the source since, or the account has over 48 folders with mail.
The hash now covers a message's first 4 KiB too, which have the trace of its delivery.

**The third fix.** The tester of the second renamed a migrated folder, deleted it, and filled its new name from another source with the same value. The value was kept, since the account's own sample
had the old name. Now a renamed folder leaves a copy of its sample under each name that it gives up. If there is no room, or several folders share the value, the account notes that it lacks a sample.
Folders without one then get a fresh value when they are filled afresh.

**Tests.** `test_migrating_again`.

## Still open: over 48 folders

A folder without a sample gets a fresh value when a rehearsed migration is repeated, so apps download it again. `--never-served` avoids that.

**Attempt.** We raised the bound to 1,024 samples, and migrated 200 folders twice. 85 kept their values, where 48 had. The record that outlives a deleted account must fit in one entry of a tree, and drops the rest.
That only moves the line, so it was not kept. A fix needs a key for each sample, which deleting on a full disk and moving an address would both have to handle.

**Test,** expected to fail: `test_a_rehearsal_leaves_sixty_folders_their_values`.
