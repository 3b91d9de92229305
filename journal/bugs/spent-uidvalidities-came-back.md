# A migration brought a spent UIDVALIDITY back, in two more ways

**Found by** the tester of upgrades (the first), and the tester of the known bugs (the second).

| how it showed | cause | fix | test |
|---|---|---|---|
| In a cluster that had grown, an export of a deleted folder came back under its old value, and two APPENDs got one UID | An address that moved and was added again shows its values shifted. The stored value was noted as spent, and the shown one was looked for | Both are looked for. A deleted account leaves both to its successor | `nor_a_deleted_folder_of_an_account_whose_values_are_shown_shifted` |
| A forcing undid a migrated account. It was added after `confirm-accounts` and migrated again, and UID 3 was a second message | Only accounts from before the confirmation were doubted | Once a database has been forced or restored, all its accounts are | `after_forcing_validities_are_kept_only_on_the_operators_word` |

The tester of these fixes found that the second doubt stayed behind in a growth. It now goes with the slots: `the_doubt_about_a_forced_databases_uidvalidities_goes_with_its_slots`.

**Cost.** In a database that was ever forced or restored, a migration keeps its source's UIDVALIDITYs only with `--never-served`.

**Not chosen.** Starting UIDNEXT far higher after a forcing does not help if the source has given out the same UIDs meanwhile.
