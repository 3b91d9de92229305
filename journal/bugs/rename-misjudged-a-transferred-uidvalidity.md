# A rename misjudged the UIDVALIDITY of a transferred folder

**What broke.** Two things, **found by** attacking [the key for each name](rename-raised-a-uidvalidity-needlessly.md).
- A folder that came with 4,000,000,000 was renamed, and renamed back. Its value fell to 1,700,000,002. That key caused this.
- Two folders came with the same value, but not in one pass. One took the other's name and kept the value, so a name, UIDVALIDITY and UID meant two messages.

**Cause.** The key had only the highest value. One that is above all fresh ones was not recorded, and an equal one passed for that of the same folder.

**Fix.** If a transferred folder leaves a name, the key also says which it was. That folder may come back as it is. Any other with that value gets a fresh one.

**Cost.** Up to 10 more bytes in such a key.

**Left.** A value above 3 × 2³⁰ still falls when another folder takes its name, since no fresh one is higher (`a_rename_onto_a_name_that_had_a_very_high_validity_raises_it`, expected to fail). Above 4,294,967,295 there is none at all. Below it:
- Counting on from it in the account's ids could use up those of the whole database, since later accounts start above them.
- Counting on for that name alone was built, and made that test pass. But an account that was deleted, added and migrated again then got 4,000,000,001 a second time, for other mail. That is worse, so it was taken out.
- A refusal would bar a name such as `Trash` for good, where a lower value only makes mail apps fetch the folder, as a higher one does.

**Tests.** `a_validity_above_all_fresh_ones_outlasts_a_rename_and_its_undoing`, `a_folder_does_not_pass_for_another_that_was_transferred_with_the_same_validity`.
