"""Clients that keep up with a mailbox as mail apps do, to run beside any checked load."""
