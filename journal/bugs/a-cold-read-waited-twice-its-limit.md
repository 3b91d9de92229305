# With both holders hung, "try again" took twice the promised 10 s

**Found by** the tester of cold mail, who saw 19.8 s.

**Cause.** An account has eight reads at a time. A ninth had 10 s to get its turn, and then 10 s more for the holders.

**Fix.** Both waits share the one limit.

**Cost.** A read that has waited long for its turn has less time left for a slow holder.

**Test.** `test_cold_mail_mounts.BothHang`, which measured 19.0 s before the fix.
