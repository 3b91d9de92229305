# Shared mailboxes, so far

They are **not in the product**. The work is commit 3fdefa4f1, which is in the history but not in this tree. Its `journal/shared-mailboxes.md` has the design, and ends with all that is left.

It has the rights of RFC 4314, checked inside each transaction, the other users' namespace, and COPY and MOVE between accounts. It was held back for these reasons:

- A forcing or a restore can undo a revocation, and nobody is told.
- A MOVE between accounts can leave the message twice, if the session's node dies between its two steps or two people move it at once.
- Migration, export and `user restore` carry no rights.
- Nobody else has tried to read another user's mail with it, and nothing has been timed.

To go on, apply `git diff c4e76c016 3fdefa4f1` with a three-way merge. Tag 87 of the account's listing has been taken since.
