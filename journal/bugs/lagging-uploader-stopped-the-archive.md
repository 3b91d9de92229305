# An uploader that got no log stopped the archive, unseen

**Found by** the tester of the operator's tools. While etcd was down, the uploader's disk hung, or its link to the active was cut. Mail flowed, and the status
said "0.0 s behind". A restore had none of the 45 messages of the last 45 s.

**Cause.** The uploader is the first acker of the coordinator's record that is not stuck. Without etcd a copy that lags stays in the record, and it is not stuck: it has uploaded all that it has.

**Fix** (`host/src/archive/partners.rs`). Partners tell each other how much log they have applied. One that lacks what this node had 2 s ago is passed over, unless all ackers do.

**Test.** `test_another_copy_uploads_for_one_whose_disk_hangs_while_etcd_is_down`.

**Cost.** The link version is 12. While a copy lags, two upload, and their objects may overlap. The one that lags still reports no lag of its own, so go by the highest of the metrics.
