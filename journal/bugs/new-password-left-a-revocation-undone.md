# A new password did not make up for an undone revocation

**Found by** the tester of the fixes to accounts.

**How it showed.** After `user passwd` there was no app password left to revoke, yet logins waited, and confirming suspended the account.

**Cause.** Only the same order replaced a note.

**Fix.** A later new password or deletion replaces the notes of the account's revocations.

**Cost.** None that users see.

**Test.** `test_a_new_password_makes_up_for_an_undone_revocation`.
