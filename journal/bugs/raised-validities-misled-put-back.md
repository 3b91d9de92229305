# Raised UIDVALIDITYs made put-back take a lost folder for a deleted one

**Found by** the tester of the fixes to lockouts and ids.

**What broke.** In a cluster that had had a migration, `put-back` no longer named a folder that a forcing had undone.

**Cause.** `confirm-accounts` raises UIDVALIDITYs by skipping folder ids. It did so before the account had noted the last id of the old timeline, so the skipped ones passed for ids that both sides had given out.

**Fix.** That note comes first.

**Cost.** None.

**Tests.** `test_a_lost_folder_is_named_though_confirming_has_raised_the_uidvalidities`.
