# `user restore` refused a time within a long change

Since level 3 a mailbox takes mail during a long change. So a message could come and go within one, and no time that `user restore` took would bring it back.

| option | why not, or why |
|---|---|
| Finish the change in memory, and read that | Built first, and wrong alone. A time seconds before the `OK` of an EXPUNGE then has none of its mail, which is the bug for which the refusal was made |
| Read the half-done pages, as a salvage does | Some of the expunged mail, by chance |
| Step back to before the change | Lacks what came since |
| Both: the held folders from before it began, and all else from the finished state | Chosen. It is what a client would have seen, had the folders not been held |

The start is searched for by time, since only level 3 records it, and only in seconds. That reads the log since the last page set about a dozen times, and only for such a restore.

At first the search ended at the millisecond before the first step, and missed what was saved in the same one and then removed. That is wider than it sounds:
after a failover, all that the passives read at once counts as saved at one time. A COPY 150 ms before a CLOSE was missed in three runs of three.
Queueing both at a frozen active gave no such tie in 15 runs. Now the search goes on through that millisecond's records.

A copy that was set aside amid a long change has no earlier state. It could not be read at all. Now the change is finished in memory, as an active would have finished it.
