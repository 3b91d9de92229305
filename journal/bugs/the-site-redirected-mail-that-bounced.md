# The site's script redirected mail that then bounced

**Found by** the tester of forcings.

**How it showed.** The site's script had `redirect :copy`, and the account's had `keep`. Mail over the quota was sent on, and then got `552`.

**Cause.** Since [an earlier fix](bounced-mail-was-redirected-and-answered.md), only the last script's `keep` had the message weighed. The site's script sends before the account's has run.

**Fix.** If the site's script sends and keeps a message that does not fit, the account's script is first run for a trial, which sends and notes nothing. If that one would save the message, it bounces at once.

**Cost.** One query for each delivery in which the site's script sends something and hands the message on. Over the quota, the account's script may run twice.

**Test.** `test_the_site_redirects_no_mail_that_bounces_after_the_accounts_script`.
