# A forcing let locked-out users in, and let held mail be destroyed

**Found by** the review of weakened promises, and shown by the tester of the known bugs.

**How it showed.** After a forcing, an old password, a revoked app password, a suspended account and a deleted account all logged in. A legal hold was undone,
and its user's next expunge destroyed mail from before the cut.

**Cause.** Those orders lay only in the account's database.

**Fix.** etcd notes them too: [safeguards.md](../safeguards.md). Apart from that, until `confirm-accounts` every account keeps what leaves it, as a held one does,
and no hidden mail is destroyed. That needs no note, so it also holds after any restore.

**Cost.** Until the confirmation, deleting frees no space, and on a full disk it is refused.

**Tests.** `test_undone_orders`, `what_is_deleted_after_a_forcing_is_kept_until_the_operator_has_said_who_is_held`, `hidden_mail_that_falls_due_after_a_forcing_waits_for_the_operator`.
