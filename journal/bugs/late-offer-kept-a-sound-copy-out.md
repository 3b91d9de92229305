# A late offer kept a sound copy out

**Found by** the simulator: `forced`, seed 28,201,833. A diverged copy was set aside and seeded. Then an offer that it had sent before arrived, 4 s late. The active took it for diverged again, for good. Nothing was lost.

**Cause.** The active's remedies named the old session, and the new copy ignored them.

**Fix.** It answers that the session is lost, as it does to log of an old session.

**Test.** `a_copy_tells_its_leader_that_a_diverged_session_is_over`.

**Cost.** None.
