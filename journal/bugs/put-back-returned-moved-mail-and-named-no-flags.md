# `put-back` returned deleted mail that had been moved, and was silent about flags and folders

**Found by** the author of the earlier fixes to `put-back`, and the check of the promises.

**What broke.** A message was moved, a forcing undid that, and the user then deleted it. `put-back` returned it. It also returned all of a folder that had been deleted since.
And it exited with 0 without a word on undone flags, moves, expunges, subscriptions and folders.

**Cause.** It knew only where each folder's UIDs had parted. A moved message has a new UID, and a deleted folder has no record.

**Fix.** At its first change in a new timeline, an account notes the last ids that it had given to a folder and to a stored message, and a folder notes its MODSEQ.
A move keeps the stored id, so such a message is known to be old. `set_aside/deleted.rs` has the rule, and `set_aside/undone.rs` names the rest, with exit code 1.

**Not chosen.** Leaving out every old message that is gone. One that the user had saved from Junk would then be lost once Junk expired, and so would an undone copy.
Doing the flags and moves again: the user has since seen the account without them, and `\Deleted` would destroy mail.

**Cost.** Some 20 bytes in an account's header after a forcing, a skip or a long MULTIAPPEND, at level 5. One more listing of each account. Most runs now need `--accept-differences`.

**Tests.** `test_put_back_is_whole`.
