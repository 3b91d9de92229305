# Exempting a folder from expiry emptied another

**Found by** the tester of mail apps.

**What broke.** `user special-use` took `\Trash` from one folder. `Deleted Items` then got that use by its name, and its mail expired.

**Cause.** Only an exemption of the oldest folder with a usual name kept the use from passing on.

**Fix.** The change compares which folders expire before and after it, and exempts any other that would begin to. Before `upgrade finish` it is refused instead.

**Cost.** That order lists the account's folders twice.

**Tests.** `a_use_that_is_taken_from_one_folder_makes_no_other_expire`.
