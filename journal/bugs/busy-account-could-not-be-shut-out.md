# A busy account could not be shut out

**What broke.** While a thief kept an account in long changes, `user suspend`, `passwd` and `delete` failed again and again.
**Found** by a review.

**Cause.** There were three. The operator's change waited for the account's share. It waited for the long change. And it had to be
confirmed, since the mailbox had changed, while each step of the long change ended the hold for that.

**Fix.** These changes pass the share, and touch only the listing. For late changes, an account's access counts as a mailbox of
its own. A deletion does destroy mail, so it is still confirmed: its hold displaces any other, and stops the long change, which
is then buried with the account. It cost nothing.

**Tests.** `database::tests::busy`.
