# A hung disk held an activation

**Found by** the tester of the core. A copy whose idle disk had hung won an activation while a passive was far behind. Mail stood still for as long as the disk hung, and the status gave no reason.

**Cause.** An unpublished active gives up when its passives make no progress. One that has synced all that it was sent counts as making progress, and this one waited for a read from the hung disk.

**Fix.** The passives' progress counts only while the new active's own disk works. The simulator's `lasting` now lets one fault stay while all others end.

**Cost.** None.

**Tests.** `a_new_active_whose_disk_hangs_gives_way_though_a_passive_is_behind`, in the simulator.
