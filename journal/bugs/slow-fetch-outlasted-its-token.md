# A slow FETCH outlasted its token

**Found by** the tester of the known bugs.

**How it showed.** A client that read slowly got its whole folder after its token had expired.

**Cause.** The expiry was looked at only between commands.

**Fix.** Each read looks at it.

**Cost.** A download that is under way then breaks off.

**Test.** `test_a_fetch_reads_nothing_after_its_token_has_expired`.
