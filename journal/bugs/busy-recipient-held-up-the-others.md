# A busy recipient held up a message's other recipients at RCPT

**What broke.** While one account with a quota or a script made a long change, a message for it and others reached nobody, for up to 4 minutes.
**Found by** trying to break [the limit on that wait](mail-waited-on-for-a-sender-that-had-left.md).

**Cause.** That limit began at DATA. But RCPT reads such an account's mailbox, and so waits behind the change too.

**Fix.** The look-ups have the same patience: 8 s if another account has been accepted, or is named in the same pipeline.

**Cost.** The busy account gets `451` at RCPT, and waits when it is tried again alone. A sender that does not pipeline, and names it first, still waits: nothing shows yet that others follow.

**Test.** `a_busy_recipient_holds_up_no_other_account_for_long`.
