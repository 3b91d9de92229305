# `user restore` doubled a copy when it was run again, and a message that was being moved

**Found by** the tester of the operator's tools.

**Copies.** A message was gone from two folders, and a run stopped after the first. The next put it there again, and never into the second. Any message that was new since counted as the
moved original of the first missing one, by folder id, while folders are filled by name. Now a missing message first claims a new one in its own folder.
Test: `of_two_copies_that_one_is_gone_which_an_earlier_run_did_not_put_back`.

**Moves.** Folders were listed one by one, each up to a UIDNEXT from before. A message that was moved in between was in no list, and was put back. Now further rounds list the UIDs
that have been given out since, until one finds them all. Test: `a_message_that_is_moved_while_the_account_is_listed_is_found`.

**Cost.** The folders are described at least twice. If mail is moved in each of 64 rounds, the command fails, and says to run it again.

**A new bug of that fix,** found by the tester who attacked it. A message that was moved after its folder had been listed counted twice, and stood in for a copy that was gone.
Each round now looks again at the places of messages that look like the new ones. Test: `a_message_that_is_moved_after_its_folder_was_listed_counts_once`.
