# Four gaps in legal holds, expiry and MAILBOXIDs

**Found by** reading the code.

| what went wrong | fix | test |
|---|---|---|
| After a forcing or a restore had undone a hold, `user delete` took the account | It waits for `confirm-accounts`, if etcd, the data folders or the archive say that a hold was ever placed | `test_retention.Forced`, `Holds` |
| The folder after a forgotten CREATE got its MAILBOXID and UIDVALIDITY | Folder ids skip 128 for each step of the count of skips | `no_folder_gets_the_id_or_the_uidvalidity_of_one_that_was_forgotten` |
| Trash that was renamed to Junk kept its watermarks, and could be emptied at once. So could the reverse | Watermarks belong to a use | `trash_that_is_renamed_to_junk_gets_a_whole_period` |
| Only the command kept `user unhide` from showing kept mail, and an earlier release's has no such filter | The database passes over it | `kept_mail_returns_to_no_folder` |

**Not chosen.** Refusing every deletion in doubt needs no note, but breaks rehearsals in clusters that have no holds. Folder ids can't skip 65,536 as UIDs do: an address has
524,288 UIDVALIDITYs in a timeline. A new account starts at the present count, or each account that is added and deleted would raise the database's ids by the whole count.

**Left.** A user's own expunges do not wait for `confirm-accounts`. A MAILBOXID can come again if over 128 new folders of one account are forgotten, or the account's creation is.
