# Passing read errors cost the last mail

**Found by** the tester of the admitted limits. After a crash, one holder of a message had lost its last write, and the other could not read its log for 20 s.
The database went on, overwrote that log, and set nothing aside.

**Cause.** [A choice](../read-errors.md): a copy that could not read was taken for the one bad disk, so the other restarted copy was believed alone.

| Option | Verdict |
|---|---|
| Go on, but set the whole copy aside and seed a new one | INBOX would still lack confirmed mail, and a failing disk would need room for two copies. Not built |
| **Wait, as for a copy that is gone** | Built. The copy is read again every 10 s, so errors that pass end the wait |

**Fix.** A failover waits for a copy with read errors, if it may hold a commit that no running copy vouches for. After a clean stop the log's end is known, and it does not.

**Cost.** One lasting bad sector in a root, a map or the log's end now needs an operator, if the active and an acker crash together. Moving that copy's folder away lets the others go on.

**Test.** The simulator's `a_holder_that_cannot_read_is_waited_for_though_the_other_shows_no_sign_of_being_old`.
