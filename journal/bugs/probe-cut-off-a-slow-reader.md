# A probe cut off a client on a slow line

**What broke.** A client at 2 Mbit/s sent a large FETCH and a STORE together, twice. The second time its connection was closed in the middle of the message,
and the STORE was not run. **Found** by the tester of mail clients.

**Cause.** A destructive command that has waited for 2 s probes its client, who has 5 s to answer. The probe stood behind the rest of the download.
And a probe left the socket without its bound of 128 KiB unsent, so that rest was megabytes the next time.

**Fix.** The bound is put back. A destructive command first waits until earlier responses have left, for the 2 minutes that a download may stall.

**Wrong guess.** That the probe could simply wait longer. It runs within the call's 10 s, so the session would have ended in doubt.

**Cost.** Three system calls for each such command. Behind a download it runs only once the client has taken that.
The probe still needs its answer within 5 s, so a line with a longer queue than that is cut. The first of a connection takes two round trips in that time.
Expected to fail: `a_command_is_run_though_its_clients_line_queues_for_six_seconds`.

**Tests.** `test_a_command_behind_a_download_that_stalls_is_run`, `a_probe_leaves_the_bound_on_what_the_kernel_keeps`.

**Fixed later.** A probe has 30 s, and up to 60 s of probing do not count against a call's time. Probing only before the call would not do: a failover can make one due in the middle.
