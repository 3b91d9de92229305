# A pass over a Maildir kept the low MODSEQs of an earlier pass over IMAP

**Found by** the tester of the operator's tools. Flags were set and taken back between the two passes. Candor's HIGHESTMODSEQ was then below the one that an app
had from Dovecot, so the app kept stale flags, and missed later changes.

**Cause.** A source without MODSEQs gave high ones only to what was new or had changed.

**Fix.** It gives them to every message and folder that has a low one: under half of the time in milliseconds.

**Cost.** The first such pass updates every message, and apps fetch all flags once.

**Test.** `a_pass_over_the_files_raises_the_modseqs_that_came_from_their_server`.
