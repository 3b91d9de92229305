# Salvage left intact mail behind

**Found by** a review. One lost leaf cost its whole folder. If a long change had met the leaf, nothing was exported at all.

**Cause.** A folder's list was given up at the first refusal. And a mailbox refuses every reader during a long change, which a
quarantine never lets end.

**Fix.** Salvage halves the folder's UIDs until the lost ones stand alone, and lists those. Its queries (`Query::Salvage`) see a
quarantined mailbox as the last step left it (`test_salvage`). Sessions still get "try again" from such a mailbox, since they must
never see half a change.

**Cost.** A new query. A few calls for each lost entry.
