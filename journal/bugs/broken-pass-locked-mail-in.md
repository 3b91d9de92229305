# A broken pass locked mail in

**Found by** a review. The source died for good in a catch-up pass, and the mail of earlier passes could not be read, exported or
salvaged.

**Cause.** Only a pass that ends opens a folder, and an export refused the whole account for a closed one.

**Fix.** Export and salvage write what a closed folder has, say that it is unfinished, and do not exit with 0. A pass from that Maildir
opens the folder (`an_export_gives_what_a_broken_pass_has_closed_and_says_so`). Export and salvage now name Sieve scripts too, and
`migrate` says that it copies none.

**Cost.** A closed folder is read one message at a time. An export of an account with scripts exited with 1, until it wrote them too.
