# Taking what Dovecot takes

**IMAP.** Some fifty commands beyond the grammar were sent to Dovecot 2.3.19. Spare spaces and bare wildcards were known. It also took quoted numbers and keywords in a search,
no space after a list or a quoted string, leading zeros, empty lists of options, and `ID` alone. It refused `NOT(SEEN)`, `FETCH 1 (FAST)` and quoted flags, which had been guessed to work.

Cleaning the line before parsing would have needed a second scanner for strings and literals. The rule is in `Cursor::eat` instead, so every command has it.
`FETCH 1,` stays `BAD`, since it may be a list that was cut short.

For `OR a (OR b (...))`, a higher limit on depth would only have moved the problem to the stack. Treating `(OR` like `OR` is wrong, since `(OR a b c)` is a conjunction.
The parser now keeps its own stack, joins an `OR` to the one around it as it closes, and limits the depth of the result.

**Hashes.** An encoded crypt hash is decoded at the import. So a node of the release before can check it, and no level is needed.

**Names.** Two folders that come to one name, or a name that is too long, failed the account. They are now mapped. Every pass must give the same name without any record,
so the suffix is the folder's UIDVALIDITY and not a counter. In a Maildir, one file name that was not UTF-8 failed the account. Such bytes now pass through as private characters.
Links are still not followed. A linked folder or message is named, and the rest is copied.

**Scripts** are compiled by a node and not by the command, which knows neither the relay, nor the global scripts, nor the level.
