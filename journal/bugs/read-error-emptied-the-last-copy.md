# A passing read error emptied the last copy

**What broke.** One disk had been emptied, and a second copy was behind. The third node restarted while its disk
failed half of its reads, for a third of a second. Its copy opened as an empty one, so the newest mail was on
none. The database rightly waited, for ever.

**Found** by the random mix, at seed 110000.

**Cause.** Recovery treats what it cannot read as lost, and without a root it starts over. Nothing read it again.

**Fix.** The node does not accept an opening that met a read error until errors have lasted 20 seconds
(`host/src/opening.rs`). A really bad sector in a root, map or recent log delays that copy by about as long.

A later review found that the 20 seconds ran on through openings that failed for another reason, so two passing
errors could count as one lasting one. Any opening without a read error now starts them afresh.

**Left.** Errors that last longer still count as a harmed copy. The 20 seconds run from the first error, even if
openings then fail for other reasons. The simulation opens its stores directly, and so never waits.

**Tests.** `a_passing_read_error_does_not_empty_a_copy_but_a_lasting_one_does`,
`two_passing_read_errors_with_other_failures_between_are_not_a_lasting_one`.
