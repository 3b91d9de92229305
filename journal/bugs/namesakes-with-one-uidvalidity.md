# Two folders with one name and one UIDVALIDITY

A pass knows a folder's copy by its name and UIDVALIDITY. Of two folders that would have one name, one gets a suffix. If the first became unreadable, the second
took its name. With the same UIDVALIDITY, the pass then hid the first one's mail as expunged. `passes/namesakes.rs` showed it.

| Option | Verdict |
|---|---|
| Store the source's own name with each copy | Exact, but it changes a stored record, and earlier copies lack it. Not built |
| Leave out every namesake of an unreadable folder | A first pass would omit readable mail, with nothing at risk. Not built |
| Refuse the pass if a copy could be of either | Chosen. The plan is made before anything changes |

An excluded namesake is refused only if both have copies here, or else excluding one would never allow a second pass.
So if the one that was copied is excluded, and the other was never copied, the other takes its place.
