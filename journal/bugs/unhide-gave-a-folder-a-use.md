# `user unhide` made a folder into `\Junk`

**Found by** the tester of clients and connectors.

**How it showed.** A migrated `Spam` had no use. It was deleted at the source, and its mail was hidden and put back. The folder was then `\Junk`, whose mail may expire.

**Cause.** The folder was made like any other, which takes the usual use of its name.

**Fix.** Hidden mail does not record its folder's use, so a folder that is made for it takes none that expires.

**Cost.** One that had been `\Junk` or `\Trash` needs `candor user special-use` to be so again.

**Test.** `test_one_that_is_made_again_for_hidden_mail_gets_no_use_that_expires`.
