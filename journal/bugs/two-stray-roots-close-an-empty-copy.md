# Two stray roots close an empty copy

No mail was lost, and no answer was wrong.

**What broke.** Seeds 28101169 of `cluster` ("no active copy") and 28102651 of `moving` ("not healthy under load") hang, at
150d936 too. In both, two misdirected writes put forged roots, out of message bodies, in both root slots of a copy that had no
log, map or page. That copy never opens again. It names another database, another `storage_secret` or another format.
In these seeds the coordinator also had no published epoch, and the other two copies did not go on without the third.

**Found by the simulator**.

**Cause.** `is_foreign_copy` takes a copy for another's if it has nothing of ours and more than one foreign root.
[One stray root is salvaged](stray-root-closed-a-copy-for-good.md), and so are two beside any file of ours.

**Fix.** A copy is another's only if its pages, log or map say so too. The disk looks just like another database's copy that has only its roots left, and that used to be
refused. But roots hold no mail, and the node has checked `owner` and the secret's fingerprint before it opens any copy. Moving the roots to `set-aside/` would have kept them, at the
price of an alarm about lost mail. Ignoring roots whose bodies make no sense would pass both seeds, but a sender can forge a sensible one as easily.

**Test.** `an_empty_copy_with_two_stray_roots_is_rebuilt`. `a_foreign_copy_is_left_alone_however_little_of_it_there_is` now tries each single file beside the roots.
