# A test did not always lose its page

**Found by** CI.

**What broke.** `test_only_its_slot_stays_and_that_follows_once_the_page_is_back` blanks one page on all three disks, and expects `NO`. In 7 of 122 runs it got `OK`.

**Cause.** The disks and caches are spoilt one after another, while the active still works on the 400 messages that the test has just saved. The logs show it meeting the damage before the last cache was emptied, and in one run writing a newer version of the page. So a good image was left, and the fault never took place.

**Fix.** The first guess was to empty the caches beforehand too. That is `spoil_pages`, which the tests that spoil several disks share, and it left 2 failures in 122. So `lose_page` also verifies the database, and spoils the page again until no copy can repair it. The test then passed 100 runs of 100.

The active tidies up within half a second of a change, and may then meet the damage before the test's client does. With random pauses in `spoil_pages`, that failed
`test_mail_flows_again_when_no_copy_has_the_summary_*` in 1 of 8 runs. That test and those of lost leaves now wait until the log is at rest, and only then spoil the page.

**Cost.** None: the product is unchanged.

**Tests.** The same test, with the same assertions.
