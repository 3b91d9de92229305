# `put-back` guessed whether mail was lost or deleted

**Found by** the author of the earlier fixes to `put-back`, and their tester.

**How it showed.** A user saved a message from Junk and deleted Junk. A forcing undid both, and the user deleted Junk again. `put-back` left the message out as deleted, with exit code 0.
In other doubtful cases it returned mail that had been deleted.

**Cause.** It had two verdicts for three cases. A moved message counted as deleted if enough places were empty on both sides, whichever messages those had held. All other doubt counted as loss.

**Fix.** `set_aside/deleted.rs` asks which stories the records allow, and counts nothing. A folder id that neither side has stands for a folder of any kind.
If both stories are possible, the message is *undecided*: it is left out, and the command fails until the operator gives `--with-undecided` or `--without-undecided`.

Three more guesses went the same way: hidden mail, mail in a folder that expires only since the forcing, and copies from before save dates.

**Not chosen.** Recording where each moved message came from. That would cost every MOVE some bytes, for a command that few clusters ever run.

**Cost.** More runs need a second command. After a forcing below format level 5, all lost mail does.

**The second fix.** The tester of the first found that it judged a folder by its last use. Mail counted as deleted if it had expired and the operator had then exempted Junk again,
or if the copy had renamed Junk and the database had deleted it. Now a folder may have been Trash or Junk if the database has deleted it, or if it has a usual name of theirs on either side.
So the older mail of any deleted folder that the copy does not expire is undecided.

Two guesses were left, which needed [stored notes](put-back-had-no-notes.md).

**Tests.** `test_mail_that_was_saved_by_renaming_junk_is_undecided_once_junk_is_deleted`, `test_mail_that_expired_from_junk_is_undecided_after_a_second_exemption`,
`test_mail_that_had_been_saved_from_junk_returns_though_both_sides_deleted_junk`, `test_deleted_mail_that_looks_like_lost_mail_does_not_return_unasked`.
