# `--exclude` deleted a folder that an earlier pass had brought

**Found by** reading the guide, which admitted it.

**Cause.** To the plan, a folder that was not listed had been deleted at the source.

**Fix.** A survey says what it has passed over, and such a folder and its subscription stay. One that a pass broke off in would stay
closed for good, so that is a clash, unless `--allow-deletions` is given
(`maildirs::an_excluded_folder_stays_as_an_earlier_pass_left_it`).

**Cost.** A new flag.
