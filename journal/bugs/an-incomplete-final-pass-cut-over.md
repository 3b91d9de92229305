# An incomplete final pass cut the account over

**Found by** the tester of upgrades. `--final` said `INCOMPLETE` of a script. Once that was mended, the next run said `identical`, but the account kept the outdated script, and none was active.

**Cause.** The cut-over looked only at the comparison, and the report also at what was left out.

**Fix.** Both go by `State::of`. The report says that the account was not cut over.

**Cost.** An account that must go live without something needs the new `--accept-incomplete`. Without that flag it could never be protected from later passes.

**Test.** `test_migration_cut_over`: `test_an_incomplete_final_pass_leaves_the_account_a_mirror`.
