"""Finds the tests that use changed code of the harness, or of another test module that they import.

It follows names and not types, so it errs towards more tests.
"""

import ast
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

# These run without being named. So they count as part of their class.
IMPLICIT_METHODS = ("__", "setUp", "tearDown")


@dataclass
class Module:
    """For each name that it defines: the code, without comments and layout, and the names which that mentions."""

    code: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    mentions: dict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    imports: set[str] = field(default_factory=set)

    def define(self, name: str, part: ast.AST) -> None:
        self.code[name].append(ast.dump(part))
        self.mentions[name].update(names_in(part))


def names_in(part: ast.AST) -> Iterator[str]:
    """A method's name begins with a dot. What follows a dot may be a method, or a name in a module."""
    for it in ast.walk(part):
        if isinstance(it, ast.Name):
            yield it.id
        elif isinstance(it, ast.Attribute):
            yield from (it.attr, f".{it.attr}")


def imported_by(statement: ast.Import | ast.ImportFrom, name: str) -> list[str]:
    """Some of these are not modules, which does no harm."""
    if isinstance(statement, ast.Import):
        return [it.name for it in statement.names]
    package = name.split(".")[: -statement.level] if statement.level else []
    origin = ".".join(package + ([statement.module] if statement.module else []))
    return [origin, f"{origin}.__init__", *(f"{origin}.{it.name}" for it in statement.names)]


def parse(name: str, source: str) -> Module:
    module = Module()
    for statement in ast.parse(source).body:
        if isinstance(statement, ast.Import | ast.ImportFrom):
            module.imports.update(imported_by(statement, name))
        elif isinstance(statement, ast.FunctionDef):
            module.define(statement.name, statement)
        elif isinstance(statement, ast.ClassDef):
            for part in [*statement.bases, *statement.body]:
                if isinstance(part, ast.FunctionDef) and not part.name.startswith(IMPLICIT_METHODS):
                    module.define(f".{part.name}", part)
                else:
                    module.define(statement.name, part)
        elif isinstance(statement, ast.Assign | ast.AnnAssign):
            for target in statement.targets if isinstance(statement, ast.Assign) else [statement.target]:
                for defined in names_in(target):
                    module.define(defined, statement)
    return module


def reached_from(name: str, modules: Mapping[str, Module]) -> set[str]:
    reached, waiting = set(), [name]
    while waiting:
        if (it := waiting.pop()) in modules and it not in reached:
            reached.add(it)
            waiting += modules[it].imports
    return reached


def with_their_users(names: set[str], modules: list[Module]) -> set[str]:
    while more := {name for it in modules for name, used in it.mentions.items() if used & names} - names:
        names = names | more
    return names


def users_of_changes(tests: Iterable[str], before: Mapping[str, str], now: Mapping[str, str]) -> list[str]:
    """Takes the old and the new text of each module, by its dotted name. A test's own module does not count."""
    modules = {name: parse(name, source) for name, source in now.items()}
    changed: dict[str, set[str]] = defaultdict(set)
    for name in (it for it in now if now[it] != before.get(it)):
        old, new = parse(name, before.get(name, "")).code, modules[name].code
        changed[name] = {it for it in {*old, *new} if old.get(it) != new.get(it)}
    affected: dict[str, set[str]] = {}
    found = []
    for test in tests:
        own, case, method = test.split(".")
        if own not in affected:
            reached = reached_from(own, modules)
            roots = {it for name in reached - {own} for it in changed[name]}
            affected[own] = with_their_users(roots, [modules[it] for it in reached])
        if {case, f".{method}"} & affected[own]:
            found.append(test)
    return found
