# Going back to 0.3.0 left a half-moved copy

**Found by** the tester of the operator's tools.

**What broke.** A node went back to 0.3.0 amid `disk retire`. The folder `arriving` on the new disk kept its room, and mail that was deleted later.

**Cause.** Only 0.4.0 knows that folder, and removes it at its next start.

**Fix.** 0.3.0 cannot be changed, and a node that is killed can tidy nothing. The steps for going back now say to delete the folder, as they do the twins.

**Cost.** None.

**Tests.** None.
