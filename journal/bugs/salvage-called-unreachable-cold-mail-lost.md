# `user salvage` listed cold mail as `LOST` while its holders were only away

**Found by** the tester of cold mail, by reading.

**Cause.** In a quarantined account, a salvage takes a lasting "try again" to mean that a page is lost. An unreachable holder gave the same answer.

**Fix.** For a salvage, that answer is now an error that names the holders, and ends the run.

**Cost.** A salvage needs a holder that answers.

**Test.** `test_a_salvage_does_not_call_unreachable_mail_lost`.
