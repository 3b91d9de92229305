"""A seeded, random mix of all faults under checked load. `plan.py` has the rules."""
