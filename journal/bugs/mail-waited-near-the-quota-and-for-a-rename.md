# Mail waited for a long change near the quota, and for a long RENAME

**Found by** reading.

| how it showed | cause | fix |
|---|---|---|
| Mail that would fit after a long COPY waited for it | What the COPY had added counted twice, and a part of a folder counted as all of it | Each step takes its bytes off what is reserved. Within 1 GiB of the quota, a large part is weighed first |
| Mail waited for a long RENAME if its script listed folders, or filed it into one that was being renamed | The names were half changed | Nothing can refuse a RENAME that has begun, so a delivery sees the names as they will be |

**Cost.** With a quota, each step writes one more small record. Near it, a COPY of over 1,000 messages reads their entries twice. Neither was timed.

**What still waits.** Mail that does not fit yet: an expunge may be making room, so bouncing it would be a guess. And `fileinto :create` of a missing folder under either name of the RENAME.

**Tests.** `mail_that_just_fits_beside_a_copy_does_not_wait`, `mail_passes_a_long_rename_and_finds_its_folders_under_their_new_names`.
