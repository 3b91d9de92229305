# Addresses that Postfix folds

**Problem.** Postfix folds a recipient's case in full before it asks the map, so `straße@` comes as `strasse@`. Candor guessed what might stand behind a key, with up to 32 mixtures and one more look-up for each letter.
It [still denied `ﬁfi@`](bugs/postfix-folded-other-letters.md). And since the map answers for all the spellings of a key, it accepted `strasse@`, which LMTP then bounced.

| option | reads for an unknown key with `ss` | verdict |
|---|--:|---|
| Guess more | Doubles with each `s` | No bound covers them |
| Fold addresses in full when they are parsed | 1 | An address's spelling picks its database, so existing accounts would be lost. Two accounts may already fold alike |
| A real alias at the folded address | 1 | It holds one spelling, and cannot exist beside an account of that name. Logins, renames, deletions and restores would all have to know it |
| **A note at a hidden address that follows from the folded form** | 2 | Chosen, and the only one built |

A note is an alias record that names a spelling, and no account. So it needs no new format, and moves with its slot. It is saved before its address comes into use, and is never removed: a stale one only costs a read.
Several spellings of one key take the numbers 0, 1 and so on, by the swap that aliases already use. No collision need be refused.

**The other half.** I first meant the policy service to refuse `strasse@`, since it alone sees the exact address. But an operator may have a Postfix alias from `strasse@` to `straße@`, which that would break, and the map may be used alone.
So I had LMTP follow the notes too, and that was wrong. Once `weiss@` was deleted, its mail went to `weiß@`, who may be another person.
Asking whether an account had had the spelling mended only that case, since a removed alias leaves no record. A record of removed aliases would still miss those removed under 0.4.0, and an address that a sender has mistyped.
Now no mail follows a note, and the policy refuses the other spellings. An alias in Postfix between two spellings must become one in Candor. With the map alone, such mail bounces as it did in 0.4.0.

**Accounts that exist.** `upgrade finish` lists all addresses, 64 databases at a time, and saves the notes before it raises the level. New nodes save notes at level 5 too, so no address can slip between the two.
The map still guesses as well, in `lmtp/guessed_spellings.rs`, so that it never denies an address that 0.4.0 found: neither in a rolling upgrade, nor when a note has been undone. An unknown key therefore costs the reads of both ways.

**After a forcing or a restore.** A note and its address are most often in two databases. While the note's is in doubt, the key gets "try again". `confirm-accounts` then makes the same pass, once for all the databases that are in doubt.
It cannot wait for databases that are offline, since an operator forces one at a time. At first the node went on trying those in the background, and the map denied a rare mixture until it got through, or for good if the node restarted.
Now the command opens the logins, but leaves the database in doubt, and fails. That needs no task and no new record. The price is that all its unknown addresses wait until the other database is back, even in a cluster with no such spelling.
A flag for the notes alone would spare them, but it must be stored, listed and cleared. Neither pass was timed on a large fleet.

**Tests.** `test_spellings`, with the real Postfix.
