# An mbox passed for a server's own file

**Found by** the tester of the fixes to forcings and migrations. `migrate` said `identical`, and left behind an mbox named `courier-invoices` or `temp.2019`. An empty `courierimapkeywords/` at the top made an account `INCOMPLETE`.

**Cause.** Two of the prefixes for servers' files were ordinary words, and a server's empty directory was excused only inside a folder.

**Fix** (`maildir::search`). The prefixes are `courierimap` and `courierpop3`, and a temporary file needs Dovecot's whole pattern. An empty directory with a server's name is excused at the top too. It costs nothing.

**Tests.** `a_file_or_directory_that_is_not_understood_is_named_until_it_is_excluded` and `what_servers_keep_for_themselves_is_not_reported`.
