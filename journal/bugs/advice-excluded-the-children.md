# A report's advice left a deleted parent's children behind

**Found by** the tester of clients and connectors.

**How it showed.** Dovecot goes on listing a deleted Maildir folder that has children, and refuses to open it. The report advised `--exclude`, which left out the children's mail too.

**Cause.** The advice was the same for any folder that cannot be opened.

**Fix.** For one with children it says to create the folder at the source, and what excluding it would do. Candor does not pass over it unasked, since a refusal alone does not show that it has no mail.

**Test.** `test_the_advice_for_a_deleted_parent_keeps_its_children`.
