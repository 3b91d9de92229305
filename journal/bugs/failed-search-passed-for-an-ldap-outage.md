# A failed search passed for an outage of LDAP

**What broke.** A removed user's app password passed if its search failed, or found the queue full just after another's had. A stranger can
cause both, with a name that has two entries and a flood. **Found** by reading.

**Cause.** Any failed search marked the directory as down, and app passwords work while it is.

**Fix.** It is down only if no server takes the bind that precedes a search. A login that had its turn goes by what it saw itself.

**Cost.** App passwords get "try again" from a directory that takes binds but fails searches, as passwords do.

**Test.** `an_entry_is_taken_on_trust_only_while_no_server_can_be_reached`.
