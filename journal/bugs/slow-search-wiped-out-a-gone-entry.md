# A slow LDAP search wiped out newer word that the entry was gone

**What broke.** A search that found the entry was answered only after a later one had found it gone. The node forgot that, so in a later outage of LDAP
the removed user's app password worked there. **Found by** reading [the last fix](password-logins-did-not-note-a-gone-entry.md), and shown by the developer.

**Cause.** The last answer to arrive counted, not the last to be asked for.

**Fix** (`auth/ldap`). The note has its time, and only a search that began later removes it.

**Cost.** In the opposite race an entry that is back stays noted as gone until its next login. That matters only in an outage, and gives "try again".

**Test.** `a_slow_search_does_not_wipe_out_newer_word_that_the_entry_is_gone`.
