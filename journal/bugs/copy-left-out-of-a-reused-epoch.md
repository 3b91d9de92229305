# A copy stayed out for good after a restored coordinator reused an epoch

**What broke.** One copy claims epoch 2 and is cut off. The coordinator is restored, and gives epoch 2
to another copy, which activates with the third. The first copy then never rejoined. No mail was lost,
but the database ran on two copies until its next failover.

**Found** by the model's check that service resumes from every state (`journal/model.md`), and then
repeated in the cluster simulation.

**Cause.** The copy rightly refused the second leader, and answered with the epoch that it had
promised. A leader stepped down only for a *later* epoch, so it went on greeting for ever.

**Fix.** `Superseded` names the epoch that is refused, and a leader of that epoch steps down. The next
epoch is new to everyone.

**Test.** `restores::a_copy_that_promised_a_reused_epoch_to_another_rejoins`.
