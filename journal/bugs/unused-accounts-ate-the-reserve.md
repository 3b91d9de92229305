# Unused accounts ate the reserve of a full disk

**Found by** the scenario `disks_filled_to_the_last_byte_restart_repair_and_delete` on other seeds, about one in a hundred:
a passive could no longer write its pages.

**Cause.** A few folder names are exempt from the check for room, since mail apps make a Trash on their way to deleting. But an account's
first change also makes its tree, a whole page. Each unused account that made a folder took one from the blocks kept for deletions.

**Fix.** Making an account's tree needs room like any mail (`an_account_that_never_had_mail_takes_no_page_of_a_full_disk`).

**Cost.** On a full disk, an account that was never changed is told to try again when it creates a folder or subscribes.

**Wrong guess.** That the passive's reserve was topped up too late.
