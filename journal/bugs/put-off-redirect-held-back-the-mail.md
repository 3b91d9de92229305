# A redirect that was put off for good held back all of a user's mail

**Found by** review. A relay answers `450` for as long as a domain does not resolve. Each try got `451`, until the mail bounced.

**Cause.** Nothing remembered how long a redirect had been put off.

**Fix.** A second note holds the time of the first `4xx`. Four hours later a `4xx` counts as a `5xx`, which keeps the message
(`test_mail_is_kept_once_its_redirect_has_been_put_off_for_hours`). A relay that is down, or says `421`, still means `451`: that is
no verdict on the address. An address that fails no longer keeps the script's other redirects from being sent.

**Cost.** Each such message is four hours late. One more change for each try, and a new step in the link's frames. Notes keep their format.

**Replaced later** by [an outbox](../redirect-outbox.md), and that test by `test_outbox`.
