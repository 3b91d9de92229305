# 31 December 9999 was shown as the 30th

**Found by** the tester of clients.

**How it showed.** As the INTERNALDATE of a message that was appended with that date.

**Cause.** The date library's timestamps end a day before its calendar does.

**Fix.** The date is counted on the calendar.

**Cost.** None.

**Tests.** `the_first_and_last_times_are_spelled_as_they_were_given`.
