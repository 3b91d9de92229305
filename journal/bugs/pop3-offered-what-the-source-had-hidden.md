# POP3 offered mail that its clients had deleted at the source

**Found by** the tester of the operator's tools.

**Cause.** With `pop3_deleted_flag`, Dovecot answers DELE by setting a keyword, and hides such messages from POP3 alone. Candor offered all of INBOX.

**Fix.** With `--uidls-from`, a pass marks the messages that the source's POP3 does not list, among the stored UIDLs. POP3 leaves them out while they have any keyword.
The pass does that only if one keyword is on all of them and on no other, and only before the cut-over. So a purged source, or a message that went meanwhile, hides nothing.
Nor does it if equal headers leave open which message is listed. An export keeps the marks in `candor-pop3-withheld`. A tester found both gaps in the first fix.

**Not chosen.** Storing the keyword itself. Several may fit, and a wrong one would hide new mail.

**Cost.** A POP3 login reads the stored UIDLs at once if a message has a keyword. The marks need level 5. Without `--uidls-from` nothing shows that the source hides mail.

**Test.** `test_mail_that_the_sources_pop3_hides_is_not_offered_again`.
