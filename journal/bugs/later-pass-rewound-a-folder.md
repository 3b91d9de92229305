# A later pass rewound a folder under its UIDVALIDITY

**Found by** the tester of clients and connectors.

**How it showed.** After the cut-over a user flagged and expunged mail in a folder, and renamed or deleted it. The next pass made it again with the same UIDVALIDITY, a lower HIGHESTMODSEQ and the expunged UID.
QRESYNC told an app nothing. `--replace` brought the UID back too.

**Cause.** A UIDVALIDITY counted as spent only if Candor had given out UIDs under it.

**Fix.** It is also spent when a folder gives up its name after a change or after the cut-over, when an account that was cut over is deleted with a changed folder, and when `--replace` would bring a UID back.
With other changes `--replace` keeps the value, since the MODSEQs go on rising.

**Cost.** Apps fetch such a folder again. A rehearsal that was not cut over keeps its values whatever flags were set in it, so an app that was used in it should be set up afresh.

**Test.** `test_later_passes.Folders`.

**What the tester of this fix found.** Each pass moves the folder's recorded MODSEQ up, so a pass with `--replace` hides earlier changes from the rule, and MODSEQs can still fall. They also fall if a Maildir's account is deleted and migrated over IMAP. And renaming over 64 folders after the cut-over now spends every value, so later folders are renumbered without need. These were [mended later](../a-key-for-each-uidvalidity.md).
