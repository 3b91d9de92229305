# POP3 offered mail that its clients had deleted at the source

**Found by** the tester of the operator's tools.

**Cause.** With `pop3_deleted_flag`, Dovecot answers DELE by setting a keyword, and hides such messages from POP3 alone. Candor offered all of INBOX.

**Fix.** With `--uidls-from`, a pass marks the messages that the source's POP3 does not list, among the stored UIDLs. POP3 leaves them out while they have any keyword.
The pass does that only if one keyword is on all of them and on no other, and only before the cut-over. So a purged source, or a message that went meanwhile, hides nothing.
An export keeps the marks in `candor-pop3-withheld`. 

**Not chosen.** Storing the keyword itself. Several may fit, and a wrong one would hide new mail.

**Cost.** A POP3 login reads the stored UIDLs at once if a message has a keyword. The marks need level 5.

**The second fix.** If POP3 lists only some of the messages with one header, the pass reads those whole, with TOP, and compares them. Before, the first took the name, and both were offered.
At first it paired none if one had a line of over 512 KiB, and the tester of these fixes found that the account then stayed incomplete. Long lines are now read in parts.

**Tried and taken out.** Without `--uidls-from`, a pass withheld mail with `$POP3Deleted`, the keyword that Dovecot's manual suggests. That was a guess, and the same tester showed it to be wrong.
A source without the setting offers such mail, and so does Candor's own export. The mark replaced a UIDL that POP3 had given, and outlived the keyword's removal between two passes.
Mail that a client never gets is worse than mail that it gets twice.

The tester of mail apps then found that the marks ended with INBOX's UIDVALIDITY, as at a rename or a restore. Now only the names do, and a transfer that gives the UIDs to other mail deletes the list.

**What no design can do.** Take two sources with the same files, in which one message has the keyword `Popped`. One has `pop3_deleted_flag = Popped` in its config, and the other has not.
IMAP and the Maildir show the same bytes for both, and their POP3 servers differ. So a pass that may not ask POP3 is wrong for one of them. It offers the message, which loses nothing.

**The operator says.** So a pass now takes `--pop3-deleted-flag` or `--pop3-hid-nothing` too. Without any of the three it looks at the evidence: if no message in INBOX has a keyword, nothing can have been hidden.
Otherwise it stores a mark among the UIDLs, and POP3 refuses the account until the operator has spoken, to a later pass or with `candor user pop3`.

- Making the pass itself fail was the first plan. But nearly every INBOX has a keyword such as `$Forwarded`, so every plain migration would have failed, also at sites that have never had POP3. Only POP3 lacks the knowledge, so only POP3 waits.
- Leaving out just the messages with keywords would let POP3 go on. But it would show a shorter mailbox without a word.
- The price is that `--final` can succeed for an account that POP3 then refuses. Its report says so, and so does the refusal.

**Tests.** `test_migration_uidls`.
