# A withdrawal missed a copy that moved in a held account

**Found by** the tester of clients, in about one withdrawal of ten. It reported success, and the message stayed in its folder.

**Cause.** A search takes several calls, and ended when it had met as many entries as the message had references at first. An app copied the message behind the search and expunged it. The hold made a hidden entry of that, which was counted in its place.

**Fix** (`withdrawal::search`). The references are counted again at the end, and a difference begins another round. That costs one more read for each message found.

**Test.** `so_is_one_that_is_made_behind_it`.
