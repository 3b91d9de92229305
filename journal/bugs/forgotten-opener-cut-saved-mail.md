# A copy whose claim the coordinator had forgotten cut saved mail from both disks

**What broke.** B claims epoch 2, fences C, opens the epoch and is briefly cut off. The coordinator is
restored. C restarts and so forgets its promise, and the old active A saves a message with it. A
restarts before it has written down that this is committed. B comes back, greets both, and has them
cut the message as a diverged tail. B can never publish, but the message is gone. No disk had lied.

**Found** by the model (`journal/model.md`), with one claim, one restore and two restarts, and then
repeated in the cluster simulation. Its random runs had never hit it: all this must fit in the three
seconds after which B gives up, or B's clock must stand still.

**Cause.** A promise lives in memory and in the coordinator, so a restore and a restart together erase
it. We relied on the swap that publishes to catch that. But an active cuts its passives' logs *before*
it publishes.

**Fix.** Until it is published, an active leaves alone any copy whose log outranks the one that it
adopted (`active/mod.rs`). A commit that it missed is on both other copies, so then neither takes the
opening record and it cannot publish, whatever the coordinator says. In an ordinary failover such a
copy is the old active with an uncommitted tail, which now joins one swap later.

**Test.** `restores::an_opener_that_the_coordinator_forgot_does_not_cut_mail_saved_since`, and the
model's mutation `CutBeforePublishing`.
