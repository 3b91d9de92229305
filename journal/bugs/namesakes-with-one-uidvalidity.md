# Two folders with one name and one UIDVALIDITY

A pass knows a folder's copy by its name and UIDVALIDITY. Of two folders that would have one name, one gets a suffix. If the first became unreadable, the second
took its name. With the same UIDVALIDITY, the pass then hid the first one's mail as expunged. `passes/namesakes.rs` showed it.

| Option | Verdict |
|---|---|
| Store the source's own name with each copy | Exact, but it changes a stored record, and earlier copies lack it. Not built |
| Leave out every namesake of an unreadable folder | A first pass would omit readable mail, with nothing at risk. Not built |
| Refuse the pass if a copy could be of either | Chosen. The plan is made before anything changes |

An excluded namesake is refused only if both have copies here, or else excluding one would never allow a second pass.
So if the one that was copied was excluded, and the other was never copied, the other took its place. Now the mail decides, in `transfer/src/namesakes.rs`.

| Option | Verdict |
|---|---|
| Refuse whenever mail would be hidden | One expunge would stop a migration that excluded a namesake from the start. Not built |
| Trust a copy that shares a message with the source's folder | A folder that was cloned shares its UIDVALIDITY and its early mail. Not built |
| Refuse if the excluded folder has mail that would be hidden, or cannot be read | Chosen. Each pass reads such a folder whole on both sides |

It still refuses a harmless pass after an expunge, if the folder that was always excluded is unreadable or has the expunged message too.
