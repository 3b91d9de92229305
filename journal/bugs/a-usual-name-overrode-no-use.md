# A folder's usual name overrode the use `none`

**Found by** the tester of the operator's tools. `user special-use ADDRESS Spam none` was confirmed, but the folder stayed `\Junk`, and expiry emptied it.

**Cause.** No use was stored in the same way as none ever said, and then the name decides. So a migrated `Spam` also became `\Junk`, though its source gave it no use.

**Fix.** The folder's record says that it has none. Its use then passes to no namesake. Below level 5 the change is refused if it would have no effect, and a migration reports that.

**Cost.** A new field, from level 5 on.

**Test.** `test_migration_folders.Uses`, and `a_usual_name_gives_no_use_once_it_is_told_to_have_none`.
