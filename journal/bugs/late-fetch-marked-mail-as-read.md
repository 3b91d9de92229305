# A FETCH whose client had left marked mail as read

A paused node ran `FETCH BODY[]` after its client had hung up, and set `\Seen` over a later "mark as unread". **Found by** the tester of clients and connectors.

**Cause.** That change was sent without asking whether its client still waits.

**Fix** (`Fetcher`). It asks. A client that has hung up is probed, after all output has gone, so that the probe cannot land inside a message.

**The fix caused a bug,** found by the tester who attacked it. The probe [stood behind the download](probe-cut-off-a-slow-reader.md), so a script that read 16 KB/s was cut off. Now the download leaves first.

**Tests.** `a_fetch_probes_only_once_its_download_has_left`, `test_a_fetch_whose_connection_closed_while_its_node_was_paused`, `test_a_script_that_closes_its_sending_half_reads_its_mail_whole_and_marks_it`.

**Cost.** A client that has closed its sending half is cut off if it does not take the probe within 5 s.
Others are not probed, or every slow reader would be. So the FETCH of one that [has left unseen](../late-changes.md) can still set `\Seen`, also after more than 2 s.
Expected to fail: `test_a_fetch_that_a_proxy_held_back_marks_no_mail_as_read`.
