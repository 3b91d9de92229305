# A session outlived its account, and reached the next owner's mail

**What broke.** An IMAP session with no folder selected stayed logged in while its account was deleted. If the address
was then given to somebody else, the session could read and change that person's mail. NOOP kept it open for ever.

**Found by** review.

**Cause.** A request named its account by address alone.

**Fix.** A login learns the account's *incarnation*, which no other account with that address has. Each request of the
session carries it, and the job that answers checks it. Deliveries and admin calls carry none.

**Test.** `a_session_of_a_deleted_account_never_reaches_the_next_owner_of_its_address`, in `crates/protocol/tests/imap`.
