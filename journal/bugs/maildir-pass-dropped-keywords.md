# A pass over a Maildir dropped keywords in silence

**Found by** the tester of the operator's tools. Of a folder with 30 keywords, 26 arrived, and the report said `identical`. If a pass over IMAP had brought the rest, they were removed.

**Cause.** A file's name has 26 letters for keywords. Dovecot keeps further ones only in its index, which we do not read, and the comparison read the same names.

**Fix.** If all letters are taken, the report names the folder under *left out*, and says to use IMAP. Keywords that the files cannot name are not removed.

**Cost.** A folder with just 26 is named too. A keyword beyond those that the user has removed since the last pass over IMAP stays.

**Test.** `keywords_that_a_maildir_cannot_name_are_reported_and_not_removed`.

**Open.** Those keywords still do not arrive from files alone, so the account is reported as `incomplete`: [migration-reports.md](../migration-reports.md). Reading Dovecot's index was not tried.
