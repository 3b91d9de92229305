# What `identical` means, and MODSEQs on the way back

**Problem.** The comparison after a pass reads the source as the pass did, so it cannot see what neither read: keywords beyond a Maildir's 26, for one.
Such things were named under *left out*, beside the word `identical` and the exit code 0.

**Decision.** Each omission has a kind, and the gravest decides the state.

| Kind | State | Exit code |
|---|---|--:|
| Excluded by the operator, or another user's | `identical` | 0 |
| A name, UIDs or a UIDVALIDITY | `renumbered` | 0 |
| Mail or flags, or a place that may hold some | `incomplete` | 1 |

Failing for every omission was rejected: no operator can mend a spent UIDVALIDITY, so such an account could never end well. With `incomplete`, a folder that
the source cannot open need no longer stop the others.

**The way back.** Dovecot counted an exported folder's MODSEQs from 1. An app that asked for the changes since Candor's MODSEQ heard of none.
A new UIDVALIDITY would cure that, at the price of a whole download. Writing Dovecot's index would tie the export to a large format. But the 40-byte header of
its transaction log has a field `initial_modseq`, and Dovecot 2.3.19 goes on from it when that header is all there is. The test asks it by QRESYNC for changes made on
both servers. Other versions were not tried. With `INDEX=`, Dovecot looks for the file elsewhere, and the operator must move it.

An export also starts above the UIDs and MODSEQs that a folder has yet to skip, after commits that every disk forgot.

**A guess that this broke.** A pass over a Maildir must raise MODSEQs that came from the server, and knew those by their size: under half of the time in milliseconds.
A Dovecot that goes on from an export has larger ones. So a folder now records whether its MODSEQs are its own. A folder of 633bdd2 has no such record, and is raised once more.
