# A folder's name forged lines of a migration's report

**Found by** the tester of guards. A Maildir's directory had an escape and a line feed in its name.

**Cause.** Paths went into the report as they were.

**Fix.** The report escapes control characters in every line, as it prints it.

**Cost.** None.

**Test.** `test_a_directorys_name_writes_no_line_of_the_report`.
