# POP3 clients downloaded mail again after a migration or an export

**Found by** the tester of the operator's tools. The command had said `identical`.

**Cause.** There were four. A bare `P` in `dovecot-uidlist`, which means the file's name, was dropped. The list of an INBOX in its own directory was not read.
Nothing noticed messages that the source's POP3 hides. And an export left the usual UIDLs to Dovecot's format, which may be another.

**Fix.** The first two are read, the third makes the account `renumbered`, and an export writes every UIDL.

**Cost.** 18 bytes a message in an export's list. The third has [a fix of its own](pop3-offered-what-the-source-had-hidden.md).

**Test.** `test_migration_uidls`.
