# A hung uploader was replaced too late

**Found by** the first promise check.

**What broke.** Only the uploader's requests to S3 hung. A restore 11 s later lacked 15 s of mail, not at most 10.

**Cause.** An uploader called itself stuck after 10 s, and a partner stood in after hearing that twice, 2 s apart.

**Fix.** It says so after 2 s, and a partner that can read the archive stands in for a hung one at once. With 5 s until the upload
is due and 2 s until the partner asks, that makes 9 s, plus the partner's listing and upload:
see [stand-in-listed-a-slow-archive-first.md](stand-in-listed-a-slow-archive-first.md).

**Tests.** `an_uploader_that_hangs_says_so_within_the_ten_seconds_of_a_restore_point`, and `StalledUpload` in `tests/test_restore_points.py`.

**Cost.** One more field in a frame. Where an upload takes over 2 s, another copy may upload the same log too.
