# A partly purged source was mirrored

**Found by** a review. After a cut-over without `--final`, the old server was being cleared, or had taken one stray message since.
Another pass expunged the only copy of the rest, and said `identical`.

**Cause.** Only a source without any mail held a pass back.

**Fix.** Before it takes anything away, a pass counts what the source still has. If over half has gone, and 10 messages or more, it
refuses without `--allow-deletions`. New mail makes up for nothing, but a renamed folder does
(`a_source_that_has_lost_most_of_its_mail_is_not_mirrored_unless_it_may`).

**Cost.** A catch-up lists the source's largest folders twice, until it has seen half of the mail. A user who deletes or moves most of it between two
passes needs the flag.

**What can't be known.** A smaller purge of an account that nobody has changed here shows on both sides just as a user's own expunges do, and a
catch-up must bring those. Only `--final` tells them apart. `a_smaller_purge_after_a_cut_over_that_left_no_mark_is_not_mirrored` shows the loss.

**Wrong guesses.** Counting as the pass goes: it would delete half before it stopped, and half of the rest at the next try.

**Since then.** The count and both tests are gone. A pass hides what the source lacks: [hidden-mail.md](../hidden-mail.md).
