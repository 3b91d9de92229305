# The quota bounced a redirect that had to wait

**Found by** the tester of mail apps. With the relay down, 3 MB that were only to be redirected got `552`.

**Cause.** A long message is uploaded, under the quota, before its script runs.

**Fix.** It gets `451`, so the mail server keeps it until the relay is back.

**Cost.** None.

**Test.** `test_a_relay_that_is_down_bounces_no_long_mail_that_is_only_redirected`.
