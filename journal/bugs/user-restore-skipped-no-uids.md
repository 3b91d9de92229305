# `user restore` skipped no UIDs

**Found by** a review of two fixes that met. After the disks had forgotten the end of the log, a message that `user restore` put back
could get a UID that apps knew for other mail.

**Cause.** Transfers do not skip, since they bring their source's numbers. But a restore's messages travel as a step of a transfer,
and take new ones.

**Fix.** That step skips like any arrival (`a_message_that_a_restore_puts_back_skips_too`).

**Cost.** None.
