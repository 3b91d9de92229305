# A root with a true checksum and an absurd number overflowed

**What broke.** With the highest sequence number, the next checkpoint panicked. In a release build it
would wrap to zero, so the absurd root would outrank every later one.

**Found** by the `root` fuzzer, within a minute.

**Cause.** Whatever passed the checksum was believed.

**Fix.** `Root::is_possible` bounds the number, and the marks, whose count the next write asserts on.
Any other root is damage, and recovery takes the other slot.

**Test.** `a_root_whose_number_cannot_be_counted_on_is_damage`.
