# A restore that broke off left a folder without its subscription or exemption

**Found by** the test that breaks each command off after every step, and the tester of recovery.

**What broke.** `user restore` or `put-back` stopped just after it had made a folder. The next run filled it, but left it unsubscribed, and an exempt Spam could expire.
The exemption was also dropped if an app had made the folder again.

**Cause.** Only the run that made a folder gave it the rest.

**Fix.** A folder that has never had mail is finished by any run. One that stands in for an exempt folder is always exempted.

**Cost.** One query for each folder that is there already.

**Tests.** `test_broken_off`, `test_an_exemption_is_restored_though_an_app_has_made_the_folder_again`.
