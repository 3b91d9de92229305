# A new era could double a long COPY

**What broke.** If the receipts were made anew while a COPY of many messages was under way, the COPY was made twice,
and its client was told of one.

**Found by** review. The test below then showed the finished COPY being answered with `NewEra`.

**Cause.** A long change reads its answer from its receipt, by running the call again after the last step. With the
receipts made anew, that run was refused with `NewEra`. The router takes that answer to a call's only sending as proof
that nothing happened, and sends the call again.

**Fix.** A call that has begun its change is never answered with `NewEra`. Its client is told to try again, which means
"once or not at all".

**Test.** `a_long_change_that_loses_its_receipt_is_not_invited_to_happen_again`.
