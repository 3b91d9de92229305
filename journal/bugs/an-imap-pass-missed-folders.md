# A pass over IMAP missed folders, and said `identical`

**Found by** the tester of the operator's tools.

| At Dovecot | The pass |
|---|---|
| A second personal namespace with `list = no` | Neither brought nor named it |
| An sdbox or mdbox folder whose directory belongs to root | Took it for deleted, hid its mail, and cut the account over |
| Public folders without a prefix | Copied them into every account |

**Cause.** The survey trusted one `LIST "" *`, and took `\Noselect` to mean that there is no folder. It dropped an empty foreign prefix.

**Fix.** It also lists each personal namespace. It examines each `\Noselect` name, and takes it for no folder only if the refusal has no response code, or one that says so.
A name belongs to the namespace with the longest prefix.

**Cost.** One more command for each `\Noselect` name, and two for each personal prefix. A namespace that is announced but only repeats another is copied too, unless it is excluded.

**Test.** `test_migration_folders.OverImap`.
