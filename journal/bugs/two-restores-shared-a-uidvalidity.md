# Two restores shared a UIDVALIDITY

**Found by** a review of 509fc70.

**What broke.** A first attempt served clients, and a second gave the same UIDVALIDITY and UID to another message.

**Cause.** The new timeline was `max(time, newest in the archive) + gap`. For 48 days after a forcing or a rehearsal, the time
played no part.

**Fix.** It is the time plus as many whole gaps as it takes.

**Tests.** `two_restores_after_a_rehearsal_get_different_timelines`.

**Cost.** A restore may use up two gaps of epochs, not one.

**Again,** for two restores in quick succession. A timeline's [lift](../stamped-uid-validity.md) rises only every 8 seconds, and before that its epoch rose every second. Three restores
within a second or two each gave one UIDVALIDITY and UID to another message. A restore only reads the archive, so it cannot leave word for the next. Now it ends only
once the clock is in the next step, which takes 4 seconds on average (`test_restoring_again`). Restores that run at the same time [were told apart later](restores-at-once-shared-a-uidvalidity.md).
