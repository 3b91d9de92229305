"""The runner behind scripts/test and tests/run. tests/README.md says how it schedules."""
