# A full mailbox bounced mail that it would only have redirected

**Found by** the tester of clients.

**How it showed.** RCPT got `552`, though the script kept no copy.

**Cause.** The quota was weighed before the script was looked at.

**Fix.** If any script can redirect, the quota is weighed only at the end of the message. That also holds for a declared `SIZE`, which Postfix always sends.

**Cost.** Such a mailbox receives a message before it refuses it.

**Tests.** `test_it_bounces_only_what_its_script_would_keep`.
