# Two copies of an earlier forcing won unasked

**Found by** the tester of the admitted limits. Two copies were forced on twice, and later the third with an empty one. etcd was wiped, and the first two returned.
They went on at once: INBOX lacked the last mail, which was set aside, and showed mail that had been given up.

**Cause.** `unordered_timeline` took the higher of two unrelated timelines for the later, if two copies had it. Their number says nothing about the order.

**Fix.** Only a record that names the higher timeline, and was never restored, decides. Otherwise the database waits for an operator, as the manual already said.

**Cost.** That wait also comes when the two copies were in fact the later.

**Tests.** `a_higher_timeline_beats_one_that_it_never_knew_only_if_it_is_known_to_be_later` and `a_restored_record_does_not_show_that_the_timeline_of_one_copy_is_the_later`. Each had a line that asserted the fault.
