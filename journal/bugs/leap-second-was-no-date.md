# A date with a leap second was no date

**What broke.** `SENTSINCE` and its kin never matched a message sent at 23:59:60, which RFC 5322 allows. **Found** by a review.

**Cause.** The date parser's own check takes 59 seconds at most.

**Fix.** A leap second counts as the one before it. It cost nothing. **Test.** `dates_keep_their_zones`.

The same review saw that `SUBJECT` searches only one of two Subject fields. That is right: RFC 9051 (6.4.4) has it search the
envelope's subject. `HEADER Subject` is the key for the fields.
