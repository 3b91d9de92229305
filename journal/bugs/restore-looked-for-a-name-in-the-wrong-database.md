# A restore looked for a rename's other address in the wrong database

**Found by** the tester of the manual's examples.

**How it showed.** A password was changed, another account was renamed into that database, and the cluster grew. A restore to before all this said that the renamed account "was being moved".
`confirm-accounts` then opened the first account with its old password. Without a growth, a restore missed the suspension that binds a later name, and that a name had gone to another account.

**Cause.** A rename joins two addresses, which may be in two databases. The comparison looked for both in the database that it was comparing. Its table of slots, if it had one, knew nothing of the other address, and that failed the whole comparison.

**Fix.** Such an address is followed from its first home, unless the database knows its slot. If the other database cannot be read, only that name is in doubt, and the other accounts are still compared.

**Cost.** A restore reads a few pages of another database for each such rename. That was not timed.

**Tests.** The three of `NamesInOtherDatabases`.
