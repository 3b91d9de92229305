"""The runs of tests/check-promises."""
