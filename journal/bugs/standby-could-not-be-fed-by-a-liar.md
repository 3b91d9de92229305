# The standby could not be fed by a liar

**What broke.** One passive's disk dropped every write, and then the active died. Some mailboxes refused changes until
the dead node was back. Nothing was lost, and no answer was wrong.

**Found** by `test_outside_lies.LyingPassiveAndThenADeadActive.test_mail_goes_on_while_the_liar_runs`, in the first
whole run after one acker had become a standby.

**Cause.** The standby is up to 25 ms behind, so the other acker alone has the last records, and takes over. A passive
dropped each record from memory once it was applied. The liar's disk had none of them, so it had to seed the standby,
and neither of the two had the pages that those records had changed. The race is older, but was rare while both ackers
were sent every record at once.

**Fix.** Each append says how much of the log every passive has. A passive keeps the rest in memory, within the same
bound as the active, and through a change of role.

**Left.** A standby that is more than that bound behind must still be fed from the disk.
