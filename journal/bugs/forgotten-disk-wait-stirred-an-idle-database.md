# A forgotten disk wait stirred an idle database

**Found by** the simulation `moving`, seed 1 at that time: "never quiet".

**Cause.** An acknowledgement tells of the disk's longest recent wait, and each change was sent. That figure falls up to a minute after the
last slow request, so each passive of an idle database spoke once more, in its own time.

**Fix.** Only a rise is sent by itself. A fall goes with the next acknowledgement. The simulations' check at rest shows it, on few seeds.

**Cost.** An idle active may think a passive's disk slower than it is, until the next record or probe.
