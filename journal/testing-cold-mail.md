# Trying to lose cold mail

[Cold mail](cold-mail.md) was tested by someone who did not write it, by reading the code behind each promise and then running the real programs on folders.
No wrong byte was found, and no `OK` that left something out. The weak part was the claim that both holders have everything.

## Found

Each has a test in `test_cold_mail_refills`, which failed before its fix. In the first four the status said that all was checked, and would have for up to 30 days.
The manual then tells the operator to replace the other holder, which would have lost the mail.

| what was done | objects in the cold store | cause | now |
|---|--:|---|---|
| `cold verify` of an emptied store fails, and the nodes restart | 0 of 2 | The check from before still counted | An ordered check first withdraws that, in the saved note too |
| `cold verify` runs on a bare mount point. Mail is cooled, and the store is mounted again | 2 of 4 | A store was known only by its URL | A mark that is made again has other contents, which are part of a check's scope |
| The URL is changed, mail is cooled, and it is changed back before the new store's check has ended | 2 of 4 | The saved note still had the first store's check | The note is withdrawn before a walk uses another holder |
| A growth while a new store is being filled | 8 of 60 | A new database was checked while it was empty, and the source after the accounts had left | The scope has the database's slots and timeline, in place of the number of databases |
| `archive flush` after `archive begin --anew` | | It exited with 0, though the archive had no object | It waits for 15 s, and then fails until the archive is filled |
| `user restore`, when a message that no holder has was moved since | | Comparing it ended the run, so no other mail came back | It is named, and the others come back |

The flush must not fail during a fleet's first cooling, which takes days. So a database is now counted before its first check, and one without cold mail needs none.

## Tried, and right

- 320 messages, 50 of them cold: headers of up to 300 KB, no body, sizes at the edges of blocks and pieces, bytes that pack well or not at all, and nested and encoded messages.
  23 commands of FETCH, SEARCH, SORT and THREAD were compared with their answers while hot: with no object in either holder, with the objects back, and in a folder without summaries. Each was the same, or `NO`.
- Expunging some of them and growing to four databases changed no byte, and the copies stayed identical.
- `user restore` to a time when a lost message was hot brings it back, also under a legal hold.

## Fixed later

| bug | now |
|---|---|
| `user export` took a lost object for a passing fault, and tried for a minute | It ends at once, and names `user salvage` |
| A lost object ended a `user restore` that had to compare it with hidden mail or the outbox | It is named, and the others come back |
| `candor restore` said nothing of cold mail if the archive had no object yet, as right after `begin --anew` | Each walk's note says whether the archive is filled, and the restore reads those |
| A later part of `BINARY` set `\Seen` before it found its object lost | The object is fetched first, while the message is unseen |

`candor_archive_restorable` still says nothing of cold mail. While a new archive is filled, the alert `CandorColdMailAtRisk` does.

Not tried: S3, a rolling restart with two URLs in use, and a forcing while a holder is filled.
