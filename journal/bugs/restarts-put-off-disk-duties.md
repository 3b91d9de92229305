# Restarts put off the scrubber, and a bad disk's retirement, for ever

**Found by** the review of the design.

**How it showed.** With `scrub_every_seconds` longer than the time between restarts, no pass began. A node that restarted within `rebuild_after_seconds` never retired a failed disk.

**Cause.** Both clocks started with the process.

**Fix.** The first pass begins within an hour of a copy's opening. The manifest keeps how long each disk has been at fault.

**Cost.** One more pass after each restart, where passes are rarer than hourly. Up to 16 saves of the manifest for a failed disk.

**Test.** `a_monthly_pass_begins_though_the_node_restarts_every_day`, and `test_one_bad_disk.Restarts`.
