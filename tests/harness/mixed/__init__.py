"""A seeded, random mix of all faults under checked load. `plan.py` has the rules."""

# Importing them registers their kinds of fault.
from . import block_layer, old_disks, outer_disks, processes, surroundings, witnesses
