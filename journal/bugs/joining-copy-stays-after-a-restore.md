# Open: a joining copy stays after a restore has undone its move

**Found by** the simulation `moving`, seed 9500514 at that time: "an old copy stays". That is one seed in about 1,500.

**Cause.** Only the joining node had saved the placement in which the move was closing. The coordinator was restored, and the three copies
went on with a lower number. The joining node takes that record for an old one, so it keeps its files. No mail is lost or held up.

**Not fixed.** To go, the node must learn that the move cannot have finished, which is a change to the protocol and the model
(`a_joining_copy_goes_once_a_restore_has_undone_its_closing_move`, expected to fail).
