# An event called mail refused that was put off

**Found by** the tester of connectors. With `detail_folders`, a folder that was deleted during DATA gave `451`, and the event said `refused`.

**Cause.** The reply and the event each classed the refusal.

**Fix.** The event follows the reply.

**Cost.** None.

**Test.** `test_mail_that_is_put_off_because_its_folder_has_gone_is_not_called_refused`.
