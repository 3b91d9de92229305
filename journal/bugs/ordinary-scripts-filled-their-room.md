# A list's message got "try again" on an idle node

**What broke.** Of 600 recipients with a hundred plain rules each, 111 got `451` at RCPT.

**Found by** trying to break [the bound on scripts' memory](scripts-exhausted-memory.md), which caused it.

**Cause.** Each recipient held its script compiled from RCPT to the end. That counts about twenty times its source, so 489 filled the room.

**Fix.** An ordinary script that finds no room is held as source, in a room of 32 MiB, and compiled again for its run.

**Cost.** Those 32 MiB at most, and a second compiling for such a recipient.

**Test.** `a_thousand_recipients_with_a_hundred_rules_each_are_all_filtered`.
