# A diverged copy stayed for good if the active had lost a page

**Found by** reading, then in the simulator. After a forced activation the database was left on two copies for as long as one page was lost.

**Cause.** A diverged copy stayed open as a source while the active lacked any page, even one that it had said it lacked too. Two of its answers did not even count as a no:
an image from the log that was given up, and that of a copy whose versions may name other bytes.

**Fix** (`replica::active::diverged`). It is set aside once a minute has passed and whole rounds of repair, each with its answer, have failed for every pending page.
Those two answers count as a no. Nothing is deleted: its files go to `set-aside/`.

**Test.** `a_diverged_copy_is_replaced_though_the_active_has_lost_a_page_for_good`, and `a_diverged_copy_is_replaced_if_its_image_of_a_lost_page_was_given_up`.
The answer of a copy whose versions may mislead has none.

**Cost.** If its disk cannot read the page for that minute and could later, repair no longer finds it there.
