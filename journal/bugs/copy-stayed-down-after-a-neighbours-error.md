# A copy stayed down after an error that named another database's file

**Found** by the random mix (seed 80008). A write held back by one faulty layer failed in the other, and
the error came out of a neighbour's write.

**Cause.** The copy waited for a good write to the file that the error named, which it never writes.

**Fix.** It waits for the file that it was writing.

**Test.** `a_refusal_ends_with_its_retry_even_if_it_named_another_file`.
