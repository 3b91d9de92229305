# A restore to an upgrade's downtime lacked mail, and did not say so

**What broke.** 509fc70 took 20 messages and was stopped before it had uploaded them. After the upgrade, `restore --at` a time in between had none of them, with
exit code 0. So it was if `[archive]` was taken out for a while. **Found** by the tester of the operator's tools.

**Cause.** Such records carry no time. They were dated by when the new process first saw them, which is only a bound.

**Fix.** Their true time is nowhere, so a restore that would stop before such a record refuses, and names the times on both sides that it can give.
Segments that 509fc70 uploaded are dated by their marks as before. Their trailer tells them apart, so no format has changed.

**Cost.** Those times need `--accept-data-loss`, unless the archive was flushed before the upgrade. So do those at which an active ran without `[archive]`, though another copy uploaded.

**Left.** A segment that 509fc70 uploaded after a restart of its own has the same fault. If an election follows the change, that time is refused too:
`what_an_earlier_release_uploaded_after_a_restart_is_not_misdated`. If only the uploader restarted, its segment has the same bytes as one whose changes really came that late.
Refusing each change under a segment's first mark would not do. A restarted uploader also marks late what it catches up on, under any later mark. Only refusing every
`--at` in such an archive is sound, and 633bdd2 restores those. So this is in the fault model.

**Test.** `a_time_before_which_undated_changes_may_have_been_made_is_refused`.
