# Two sources with one UIDVALIDITY reused an address's UIDs

**Found by** a long run of the model of accounts' lives.

**How it showed.** An account was migrated, deleted and added again. It was then migrated from another source with the same UIDVALIDITY, and UID 1 was another message.

**Cause.** A value counted as spent only once Candor had given out UIDs under it, so that a rehearsed migration keeps its values. Nothing said which source it was from.

**Fix.** From level 5 on, a folder that is filled afresh leaves a sample: the UID, date and size of its first and last message. The address keeps those when its account is deleted.
A later folder with that value gets a fresh one before any session sees it, if it has other mail under either UID, or any below the first.

**Not chosen.** Spending every value at a deletion would make all apps download everything after each rehearsal.

**Cost.** About 30 bytes a folder, and one more query for each folder that is filled afresh.

**What is left.** A sample can miss: if the second source has neither UID and nothing below, beyond 48 folders of an account, and for folders other than INBOX that share a value.
Nor is it compared when a user deletes a migrated folder, and another source then fills that name in the same account.

**Test.** `test_an_account_that_is_added_again_keeps_the_uidvalidity_only_of_the_same_source`.
