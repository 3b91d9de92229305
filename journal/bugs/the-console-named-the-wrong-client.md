# The console named the wrong client for an expunge, and seven smaller faults

**Found by** the tester of the console, in a browser.

| how it showed | cause | fix |
|---|---|---|
| After 1,100 later expunges, the message's own was missing | Only the newest 1,000 of each kind were read | It reads all pages |
| A cut list of UIDs matched every message | The part that was there was ignored | UIDs rise, so only those beyond the cut are in doubt. A later sure expunge refutes the doubtful one |
| No sign of a restore or a reinstatement | Neither was followed | A reinstatement is followed. A restore or migration is shown, and says that the trail ends there |
| An expunge went to the wrong message after a rename | A folder kept its old name for ever, and `RENAME INBOX` was taken for an ordinary rename | An old name counts only for sessions that began before the rename, and is then in doubt |
| An appended message gave "No event matches" | Only deliveries record a Message-ID | The page says so, and what to search for |
| No warning for a mailbox that bounced all mail | Its size stayed below the quota | It warns from a tenth of the quota, or 64 KiB, of room |
| Faults and problems were out of sight without a word | A second page, and a box that scrolls | Each says that there is more. The faults return to their first page |
| "All repaired" beside "1 to repair" | The text ignored the pending pages | It counts them |
| The archive was 372 s behind, 15 s after a flush | Probably a new uploader, which counted from its own start until it had read the archive | It counts from the last upload that it has heard of |
| Signing out amid a look-up said that the token was refused | The look-up went on without a token | It stops |

Following a message by its identity would remove the doubts. But each change would have to return the identities of all its messages, and each event would have to hold them.

**Cost.** A search for a Message-ID reads all of the account's later events, 1,000 to a request.

**Tests.** `test_console_trails`, `test_console`, `pages_are_not_said_to_be_all_repaired_while_one_is_pending` and `test_its_lag_counts_from_what_the_last_one_uploaded_while_the_store_is_away`.
