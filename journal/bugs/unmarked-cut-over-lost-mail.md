# A cut-over without a mark still lost mail

**Found by** opening a data folder of the last release. Its accounts were cut over, yet a pass from the cleared source expunged their mail
and said `identical`. So did one after a cut-over without `--final`.

**Cause.** Only the mark held a pass back.

**Fix.** A folder in the older format counts as the mark, and the next `Begin` saves that
(`an_account_that_an_earlier_build_migrated_counts_as_cut_over`). And a source with no mail at all empties no account without
`--allow-deletions` (`a_source_without_any_mail_empties_no_account_unless_it_may`). For a source that still has some mail, see
[partly-purged-source-was-mirrored.md](partly-purged-source-was-mirrored.md).

**Cost.** A migration that spans the upgrade needs `--allow-deletions`, and so does a user who has emptied all folders.
