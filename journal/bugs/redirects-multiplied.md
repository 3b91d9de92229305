# Redirects to an account's own details multiplied without end

**Found by** review. A script that redirected to new details of its own address made about 4^25 messages of one.

**Cause.** A loop was seen only if `Delivered-To` had the very same recipient, detail and all.

**Fix.** Any detail of the account counts. A ring of accounts could do the same, so a message with four earlier deliveries
may go on to one address only (`redirects_do_not_multiply`).

**Cost.** An account passes a message on once: `a+x` to `a+y` to elsewhere now ends in INBOX.
