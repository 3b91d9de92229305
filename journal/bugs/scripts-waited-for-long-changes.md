# A script's deliveries and redirects waited for long changes

**Found by** the tester of clients.

**How it showed.** On slow disks, a delivery whose script used `mailboxexists` or `include` waited up to 53 s for a RENAME, and a redirect waited for a COPY.

**Cause.** Reading scripts and the outbox, and the steps of a sending, were not among what may pass a long change. A script's list of folders passed only without an incarnation, which it always has.

**Fix.** They all pass now, but for giving a redirect up, which touches INBOX.

**Cost.** None.

**Tests.** `scripts_run_and_their_mail_leaves_beside_any_long_change`.
