# A Maildir's links were followed with the operator's rights

**Found by** a review. A user who could write to his own Maildir got the node's config and another's mail into his account.

**Cause.** The Maildir was read by paths, which follow links, and nothing looked at owners.

**Fix.** `maildir::directory` opens each name from its directory's descriptor with `O_NOFOLLOW`, so a link that is swapped in later is
refused too. The Maildir itself may be the link, so on the way there only links of root and of the operator count. A hard link looks
like any file, so what is private to another owner is refused (`maildirs::no_link_leads_out_of_a_maildir`).

**Cost.** A Maildir with honest links, or with files that its user reads through a group, must move over IMAP.
