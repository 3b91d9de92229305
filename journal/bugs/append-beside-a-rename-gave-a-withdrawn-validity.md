# An APPEND beside a long RENAME gave a UIDVALIDITY that was then withdrawn

**Found by** the tester of the fixes to long changes.

**What broke.** APPENDUID had a lower value than the name had shown before, and than STATUS gave afterwards.

**Cause.** The fix that lets deliveries pass a RENAME let APPEND pass too. It found the folder before the RENAME had raised its value.

**Fix.** A change whose answer has a UIDVALIDITY waits, if its folder is being renamed.

**Cost.** So does mail for such a folder by `detail_folders`, if no script runs.

**Tests.** `mail_passes_a_long_rename_and_finds_its_folders_under_their_new_names`.
