# Mail for two addresses was saved and bounced if one copy fitted

**Found by** the tester of clients and connectors.

**How it showed.** An alias filed into a folder and took the last room. The account's name wanted INBOX, and got 552.

**Cause.** A copy that was made for another address counted as the kept one only if it was in INBOX.

**Fix.** An address that finds no room gets 250 if the account has just got a copy without `\Deleted`, in any folder.

**Still open.** An address whose redirect must wait for the relay still gets 552, since the outbox has not taken that redirect.

**Test.** `test_neither_bounces_if_there_is_room_for_one_copy`.
