# `verify` stopped at a cut link

**Found by** work on answers beside cut links. Who saw it first was not recorded.

**How it showed.** A copy was left unverified if the asked node had no link to it, though another node had.

**Cause.** Only reports of actives, and orders for them, went round a cut.

**Fix.** From format level 5 on, verification and checkpoints reach each such copy through another node.

**Cost.** A node that is down is asked for through two others first.

**Test.** `test_verify_reaches_a_copy_beyond_a_cut`.
