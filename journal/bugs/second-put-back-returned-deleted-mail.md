# A second `put-back` returned what the first had left out

**Found by** the tester of the operator's tools.

**How it showed.** A forcing undid a COPY into the message's own folder, and the user then expunged the original. Each of two runs put back one message.

**Cause.** The second run took what the first had put back for the deleted original, so the lost copy was missing again.

**Fix.** The verdicts come first, and within a folder lost messages are matched before the others.

**Cost.** Messages that have only been moved get a verdict too.

**Test.** `test_a_second_run_does_not_return_the_deleted_original_of_a_lost_copy`.
