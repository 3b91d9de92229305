# Migrations that had left no record used UIDs again

**Found by** a review. An account was migrated and served. Then a forced activation undid all that, or an earlier release deleted it.
Migrating it again brought the source's UIDVALIDITY back, and apps never saw the mail that got the used UIDs.

**Cause.** A value counted as unused unless a record said otherwise.

**Fix.** Where the record may be missing, the value is *doubtful*, and the folder gets a new one. After a forcing or a restore that holds
for the accounts that were there before `confirm-accounts`, and for their addresses. An earlier release left only the highest value of all
deleted accounts, so all up to it are doubtful. `migrate --never-served` is the operator's word that they are unused.

**Tests.** `a_migration_that_forcing_has_undone_does_not_bring_its_validity_back`,
`after_forcing_only_an_account_that_is_new_since_the_confirmation_keeps_validities`,
`an_account_that_an_earlier_release_deleted_does_not_get_its_validity_back`.

**Cost.** Without the new flag, apps fetch such accounts again, needlessly as a rule. One trial that an earlier release deleted affects its whole database.
A field in `Begin`, in the confirmation, in what an address remembers, and, trailing, in the graveyard's first record.

**What remains.** An account that forcing undid, and that is added again only after the operator has confirmed the accounts as complete, counts as new.

**Wrong guesses.** Doubting every account for ever after a forcing: a restored cluster could never again take users in unnoticed.
