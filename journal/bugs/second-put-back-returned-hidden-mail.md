# A second `put-back` returned once-hidden mail that its user had deleted

**Found by** the tester of the fixes to `put-back`.

**How it showed.** `--with-undecided` put a hidden message back, the user deleted it, and the same command returned it again.

**Cause.** Hidden mail neither wrote nor read a note.

**Fix.** Mail from folders, from the outbox and from hiding all get a note, and one rule judges them (`deleted::judge_returned`).

**Cost.** Each such message is read once more, for its hash.

**Test.** `test_hidden_mail_that_was_put_back_and_deleted_stays_away`.
