# Put-back needed pages that hold no mail

**Found by** a reader of the code behind the promises.

**How it showed.** `database put-back` returned no mail of any account if the set-aside copy lacked page 0 or the root of the receipts. Nearly every delivery writes both, so a disk that lies is likely to have harmed them.

**Cause.** There were two. The command read page 0 only to learn the copy's timeline. And the first page that a query could not get ended the run, even where a running database does without that page.

**Fix.** The timeline comes from the copy's epochs. A page that the copy lacks now reads as damaged, as in a running database, so the same code works around it. If a query still fails, it is tried once with an empty tree of receipts.

**Left.** The receipts hold the format level. Without it nothing says that an account's records of the parting are complete, so its messages are undecided, and need `--with-undecided`.
An account that was in the middle of a long change also needs the pages of free space, since that change is finished in memory first. The command names it, and goes on.

**Two runs at once.** A reader suspected a race. Three runs through three nodes doubled none of 40 messages, on 0.4.0 too: each run fences off the earlier ones.
Reading showed one real race. A script was stored under its old name if that had been free a moment before, and so could replace one that another run or the user had just stored.
It is now stored under a name that follows from its text, and then renamed, which replaces nothing. No test provokes that race.
The first form of this left the script under its spare name if the run broke off between the two steps, which `test_broken_off` found. The next run now finishes the renaming.
One race is left, also known only from reading: mail that a legal hold keeps is put back without that fence, so two runs at once can each keep a copy of it.

**Tests.** `test_put_back_damaged`.
