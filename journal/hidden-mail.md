# A pass hides what its source lacks

**Problem.** A catch-up must mirror the user's expunges. A purge of the old server, after a cut-over without `--final`, looks the same on both sides.
633bdd2 refused if over half of the mail and 10 messages had gone, and destroyed the only copy of anything less. It was the one known loss that needed no fault.

| Option | Outcome |
|---|---|
| A lower threshold | Some purge is always below it, and more users who tidy up are refused |
| Never mirror an expunge | Deleted mail returns to every user at the cut-over |
| A visible folder for such mail | Apps download it, it costs quota, and it can clash with a name of the source |
| `user restore` from the archive | Needs an archive, and the operator must know the time |
| **Keep the entry outside any folder** | Chosen. No body is copied: the entry keeps its reference to the stored message |

Only the last was built. The others were rejected by reasoning.

**The database enforces it.** The step that removed messages now hides them, and the step that deletes a folder refuses one that has mail. So no pass, and
no option of one, can destroy a message. The property test of passes ends by putting everything back, and compares that with all that ever arrived.

**When it goes.** A wall clock that is a month ahead would destroy it at once. Two clocks that agree would have to be brought into the mail layer. So the database adds up the
seconds that its actives have served, by their monotonic clocks, and saves the sum once an hour while any mail is hidden. A failover loses up to an hour of it.
The sum and the list of accounts that are due lie in the graveyard's tree, which may be lost. Each message has its own due time, so such a loss only keeps mail for longer.
That time is in its database's count: whatever moves an account to another database must rebase it.

**Putting back.** A move or a rename at the source hides the old copy too. So `unhide` compares the bytes of messages that share date and size, and passes
over those that the account has. A message that was purged from two folders returns to one, unless `--duplicates` is given.

**What was deleted, and what stays.** The count of what is left, with its two thresholds, is gone, and so is the second listing of the largest folders.
The mark of `--final` stays, since it is a record and no guess. So does the refusal of a source with no mail at all: a dormant account's owner may not look within 30 days.

**What it costs.** Mail that a user deletes at the source during the migration stays on Candor's disks for 30 more days, and since 0.4.0
[until an operator destroys it](bugs/hidden-mail-went-on-a-timer.md). A lost page of a hidden message quarantines its mailbox, so `user salvage` lists such a message, and can give it up. Nothing was timed.
