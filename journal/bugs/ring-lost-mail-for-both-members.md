# A ring of redirects lost mail that was for both of its members

**Found by** the tester of mail apps. With a site script that discards duplicates, 7 of 20 such messages reached no folder.

**Cause.** The first fix spared only a copy that had passed the same account. Each member's copy met the other's note.

**Fix.** The note of a message that no folder got does not count against any copy that was delivered before.

**Cost.** An account that only redirects passes on a list's copy too, if that has `Delivered-To`.

**Test.** `test_mail_for_both_members_of_a_ring_is_kept`.
