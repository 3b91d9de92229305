# A FETCH that set `\Seen` gave one MODSEQ two states

**Found by** the tester of IMAP.

**How it showed.** After another session's large STORE, the body came with `\Seen` under the old MODSEQ.

**Cause.** The session added the flag to a row that it had read before, and counted on the news for the MODSEQ. Long news comes in parts.

**Fix.** It no longer makes up flags. Rows that the news has not reached are read again.

**Cost.** One more read, only then.

**Test.** `test_racing_sessions`, the rule "one MODSEQ for two states".
