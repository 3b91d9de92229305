# A moved copy could cut the mail that forcing had given up

**Found by** reading, and shown on the rule alone. A copy is away while its database is forced and its place is given to another. Its last records may be saved
mail that it never knew to be committed. If the active lacked a page, the copy cut them in order to read its pages, and was set aside without them.

**Cause.** `History::committed_part_of` took any tail beyond the active's history for one that was never committed. That is false across a forcing.

**Fix.** Such a tail is left alone (`a_tail_that_forcing_gave_up_is_not_cut`).

**Cost.** That copy supplies no pages. It stays on its disk for as long as the database lacks one.
