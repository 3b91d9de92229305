# A log's last bytes cost its ring

**What broke.** A clean-up job ran `tail -c 4096 log > new && mv new log` on every node. The next opening took that file for the log, and deleted `ring`, which had the only copy of the newest mail.

**Found by** attacking [the last fix](a-note-in-the-logs-place-cost-its-ring.md), and shown with real processes.

**Cause.** Any file of whole blocks passed for a log.

**Fix.** A log never gets shorter, so a longer `ring` wins too.

**Cost.** A backup that lacks `ring`, and is from before the log's first lap, loses its `log` to the newer `ring` if it is renamed into a folder that was not emptied first, as rsync does.

**Left.** A file of whole blocks and of the ring's length still passes for a log that an operator has restored.

**Tests.** `test_logs_that_a_clean_up_replaced_with_their_last_bytes_lose_no_mail`, and `a_deleted_log_outlasts_a_crash`.
