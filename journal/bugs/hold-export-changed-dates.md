# `hold export` changed a date, and exited with 0

**Found by** the tester of mail apps. A message of the year 1601 was exported as one of 1901.

**Cause.** A Maildir keeps the date as the file's time, which the file system clamps without an error. Only `user export` compared the result.

**Fix.** Every export reads each file's time back, and names the folders with changed dates as left out.

**Cost.** One `fstat` for each message.

**Test.** `test_an_export_fails_if_a_file_cannot_hold_its_date`.
