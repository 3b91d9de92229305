# A restored or migrated Trash went on expiring under any name

**Found by** the model of accounts' lives, once it no longer believed LIST.

**How it showed.** A user renamed Trash to keep its mail. That works for a folder that is Trash by its name alone. After a `user restore` or a migration, the mail expired all the same.

**Cause.** Both stored the use that the original listed, and a stored use follows its folder.

**Fix.** Neither stores `\Trash` or `\Junk` if the folder's name gives it that use, and no other folder competes for it.

**Cost.** If the original did store the use, the copy loses it at a rename. Its mail then stays.

**Test.** `test_restored_or_migrated_trash_loses_its_use_with_its_name`.
