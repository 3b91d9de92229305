"""Gives each test its class, from tests/classes.toml."""

import re
import tomllib
from fnmatch import fnmatchcase

from .jobs import TESTS, Kind, Usage

TABLE: dict[str, list[str]] = tomllib.loads((TESTS / "classes.toml").read_text())
# The first list that has a test decides.
LISTED = (Kind.ALONE, Kind.TIMED, Kind.DISK, Kind.CPU, Kind.LIGHT)
SIGNS_OF_TIMING = (".strike(", "FAILOVER_LIMIT_SECONDS")
# Means over a test's recorded run, which overrule the lists. A cluster under the usual load writes 30 to 100 MB/s.
MOST_LIGHT_MB_PER_SECOND = 80
MOST_LIGHT_CORES = 3
FLOOD_MB_PER_SECOND = 200


def matches(name: str, pattern: str) -> bool:
    return fnmatchcase(name, pattern) or fnmatchcase(name, f"{pattern}.*")


def is_listed(name: str, heading: str) -> bool:
    return any(matches(name, pattern) for pattern in TABLE[heading])


def method_in(source: str, name: str) -> str:
    """Its text, up to the next line that is indented no deeper."""
    found = re.search(rf"^    def {re.escape(name)}\(.*\n(?: {{5}}.*\n|\n)*", source, re.MULTILINE)
    return found[0] if found else ""


def class_of(name: str, source: str, recorded: Usage | None) -> Kind:
    """`source` is the text of the test's module."""
    kind = next((kind for kind in LISTED if is_listed(name, kind.value)), Kind.UNCLASSED)
    # A listed module may have gained a timed test since.
    text = source if kind is Kind.UNCLASSED else method_in(source, name.rpartition(".")[2])
    if kind is not Kind.ALONE and any(sign in text for sign in SIGNS_OF_TIMING):
        return Kind.TIMED
    if recorded and kind in (Kind.LIGHT, Kind.UNCLASSED):
        if recorded.mb_per_second > FLOOD_MB_PER_SECOND:
            return Kind.DISK
        if recorded.mb_per_second > MOST_LIGHT_MB_PER_SECOND or recorded.cores > MOST_LIGHT_CORES:
            return Kind.UNCLASSED
        return Kind.LIGHT
    return kind


def class_of_binary(name: str) -> Kind:
    return next((kind for kind in (Kind.SEARCH, Kind.TIMED) if is_listed(name, kind.value)), Kind.CPU)
