# A full stand-in left mail on two disks

**Found by** the review, and shown by the tester of the core. Beside a dead passive and a stand-in with a full disk, mail got `250`. Two disks forgot it.

**Cause.** A stand-in that refused counted as overdue. One that had used up its share dropped its older half.

**Fix.** It drops nothing, and new mail is put off while no node has room. Other changes go on with a note, so that users can delete mail. [The decision](../only-failures-lead-to-two-disks.md) has the options.

**Cost.** A copy that stays away until every other node's share is used up stops its database's new mail.

**Tests.** `two_disks::full_stand_ins_*`, `test_a_full_stand_in_puts_off_new_mail_and_keeps_what_it_has`.
