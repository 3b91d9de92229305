"""Prints the name of every black-box test, or fails if a module does not load."""

import sys
import unittest
from collections.abc import Iterator
from pathlib import Path


def names_in(suite: unittest.TestSuite) -> Iterator[str]:
    for item in suite:
        if isinstance(item, unittest.TestSuite):
            yield from names_in(item)
        else:
            yield item.id()


if __name__ == "__main__":
    loader = unittest.TestLoader()
    names = list(names_in(loader.discover(str(Path(__file__).resolve().parents[2] / "tests"))))
    if loader.errors:
        sys.exit("\n".join(map(str, loader.errors)))
    print(*names, sep="\n")
