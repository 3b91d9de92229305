# On full disks, one large deletion stopped the database

**Found by** the tester of the core.

**How it showed.** Another program had filled the disks, and a user moved or expunged every other message of 512,000. Writes of pages or log were then refused, so nobody in that database could delete mail, or log in after a restart.

**Cause.** A MOVE booked no space, though a scattered one frees no leaf. And a ring that had not reached its whole size had only the fixed reserve.

**Fix.** A MOVE counts for the entries that it adds, less the leaves that it must free. Above 2 MiB it is admitted, booked and paused like a COPY. The ring's reserve grows by four times the page file, so a database of 16 MiB has its whole ring.

**Cost.** On a full disk such a MOVE gets "try again", and the user must expunge. Rings take their space sooner. Reserving every ring whole was not chosen, since an empty `candor dev` would take 1.1 GB.

**Not enough.** Many small changes, or scattered flags, [still used up the reserves](deleting-outgrew-the-reserves.md).

**Test.** `test_deleting_on_full_disks`.
