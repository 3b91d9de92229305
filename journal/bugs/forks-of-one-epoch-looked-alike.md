# Two forks that opened one epoch at the same byte looked alike

**What broke.** A moved copy was deleted, though it had mail that the database's fork never had. **Found** by reading.

**Cause.** Histories were compared by epoch and position. Two forks of an idle database that each fail over once agree in both.

**Fix** (`store/src/log/epochs.rs`). An active puts a random number into its marks, and the first is always the epoch's second record. That record's
checksum is the epoch's id. The flush map keeps the ids, so they outlive the log and travel with a seed. A copy whose id differs from the active's is set aside.

**Rejected.** An id in the opening record: two candidates may open one epoch without any fork (`two-openings-of-one-epoch-differed.md`).

**Cost.** A mark is 8 bytes longer, and the map about 22 bytes for each epoch. A map with ids ends in a way that earlier builds cannot read; they
refuse such a data folder already. Their own files are read as before. Epochs that they opened, and those before a restore from the archive, have no id, and are compared as before.

**Test.** `a_fork_that_opened_the_same_epoch_at_the_same_place_is_not_included`, `an_epochs_id_outlives_its_record_and_goes_if_that_is_cut`.
