# The scrubber saved what a misread map had left

**Found by** a review of [the fix for one misread](one-misread-of-the-map-was-made-permanent.md). The maps read wrongly throughout a start, so the copies fell back
to old ones, and the database waited. Two minutes into the scrubber's pass, a restart no longer found the right maps, and all mail since the old ones was lost.

**Cause.** The start no longer asked for a checkpoint, but the scrubber did, to save its place.

**Fix.** No pass begins on a copy that is behind its root (`Store::is_behind_root`). That ends with the next checkpoint, once its log has moved on.
The test is `lost_maps::the_scrubber_does_not_save_what_misread_maps_have_left`.

**Cost.** Such a copy is not scrubbed while its database waits.
