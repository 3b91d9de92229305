# Two stray roots close an empty copy

**Open.** No mail is lost, and no answer is wrong.

**What broke.** Seeds 28101169 of `cluster` ("no active copy") and 28102651 of `moving` ("not healthy under load") hang, at
150d936 too. In both, two misdirected writes put forged roots, out of message bodies, in both root slots of a copy that had no
log, map or page. That copy never opens again. It names another database, another `storage_secret` or another format.
In these seeds the coordinator also had no published epoch, and the other two copies did not go on without the third.

**Found by the simulator**, in session 3.

**Cause.** `is_foreign_copy` takes a copy for another's if it has nothing of ours and more than one foreign root.
[One stray root is salvaged](stray-root-closed-a-copy-for-good.md), and so are two beside any file of ours.

**Why it is open.** The disk looks like another database's copy that has only its roots left, which must be refused and left
alone (`a_foreign_copy_is_left_alone_however_little_of_it_there_is`). No fix was tried. Salvaging whenever the other files
are empty would give up that refusal. Ignoring roots whose bodies make no sense would pass both seeds, but a sender can forge
a sensible one as easily.

**What to do.** Check the node's `storage_secret` and data folder. If they are right, and the copy's other files are empty,
stop the node, move that `root` away, and start it.

**Test.** `an_empty_copy_with_two_stray_roots_is_rebuilt`, expected to fail. With one root the same steps pass.
