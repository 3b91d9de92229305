# Two long scripts jammed if one's name began the other's

**Found by** review. Beside a long "filters.bak", a long "filters" could never be replaced, renamed or deleted.

**Cause.** A long record's chunks lie under its key and an offset. The search for the last chunk went up to the highest offset,
and so took in the chunks of every longer key. The list of an account's scripts has a key that begins every script's, and
one account's address can begin another's, so long records of those kinds could meet in the same way.

**Fix.** Offsets end below 2^56, so a chunk's key goes on with a zero, which no script's name and no address has
(`long_scripts_whose_names_begin_one_another_do_not_jam`). Folder names have such zeros, but their records are never long.

**Cost.** None. The format is the same, and scripts that are jammed work again.
