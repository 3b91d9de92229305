# A moved copy was deleted though it alone had a page

**Found by** review, with real processes. A page was lost on the three present copies, and the old copy's node came back. If nobody had
met the damage yet, it deleted the last image. If somebody had, it kept its files, and was never asked.

**Cause.** "No page pending on the active" was taken for "the others are whole", but counts only damage that has been met. An acker may
have the log's end and no page. And a dismissed copy was nobody's peer.

**Fix** (`replica::dismissed`). A dismissed copy asks the three at every patrol. Each then reads all its pages, and it is deleted once two
have read every one right, so a dead node holds up nothing. Meanwhile it is the last choice for repair, if its history is the asker's.
After a restart it cannot read until the fate of its tail is known, so an active that lacks pages tells it that.

**Tests.** `moves::a_copy_that_has_moved_supplies_a_page_whose_loss_nobody_has_met_yet`. The simulation `moving` now rots a page on all
three copies as one move in ten ends, and finds the deletion with `Sabotage::DeleteLastSource`. The model has no single pages.

**Cost.** Each finished or cancelled move makes the three copies read their pages once, at the pace of background repair, and the old files
stay that much longer. They stay for as long as the database has a lost page. Three new messages.

**Wrong guess.** That making it a peer would do: a restarted copy answered no request for pages.
