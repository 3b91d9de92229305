# Rejected mail landed in INBOX while the relay was down

**Found by** the tester of clients and connectors.

**How it showed.** The site's script redirected, and filed into a folder that the account lacked. The account's script rejected. The sender got 550, and INBOX had the message.

**Cause.** The redirect that had to wait was queued together with the fallback to INBOX.

**Fix.** The message gets 451, as it does when the site files no copy. So the redirect waits at the mail server.

**Cost.** The sender hears of the rejection only once the relay is back.

**Test.** `test_rejected_mail_waits_at_the_mail_server_if_the_sites_copy_and_redirect_both_fail`.
