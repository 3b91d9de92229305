# A gap outlived its page

**Fault.** An expunge of neighbours deletes all their records, and then releases their tails fragment by fragment. A long fragment freed a shared page
that had no users left. A later, short fragment in that page then recorded a gap there. The simulator found it: `moving`, seed 1082254629.

No mail was lost or wrong. The page held only deleted mail, no read follows a gap, and a page's number is never used again. Packing drops such a gap,
so stored data needs no repair.

**Fix.** A release remembers the pages that it has freed, and skips them.

**Test.** `an_expunge_of_neighbours_leaves_no_gap_in_a_page_that_it_has_freed`. Of about 2,000 seeds of its steps, one broke the invariant before the fix, and it uses that one.
