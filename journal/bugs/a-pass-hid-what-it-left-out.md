# A pass hid mail that it had only left out

Links and clashing names used to fail an account. Once they were passed over or mapped, three cases looked like deletions at the source, and the mail would have been destroyed after 30 days.

| between two passes | the second | now |
|---|---|---|
| A message became a symbolic link | hid it | A listing names the UIDs that it passes over |
| The folder that is `Offers (70)` here could not be read | deleted it, since it was silent only on `Offers` | It is silent on both |
| The folder that is `Offers` here could not be read | gave its name to the other, and asked for `--replace`, which hid its mail | The account fails, also with `--replace`, and nothing changes |

The last is told by the UIDVALIDITY. If both folders have the same one, `--replace` still hides the first one's mail. The account is then `INCOMPLETE`, and the report counts what was hidden.

`user export` dropped stored UIDLs without a word, so POP3 clients would have fetched all again. They now go into `dovecot-uidlist`.
A pass over a Maildir ignored those fields too, and said `identical`. It now brings them.
