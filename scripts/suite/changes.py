"""Finds the black-box tests that are new or changed since a commit, or that use changed code."""

import ast
import subprocess
from collections.abc import Iterable

from .jobs import ROOT, TESTS
from .users import users_of_changes


def git(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["git", *arguments], cwd=ROOT, capture_output=True, text=True)


def parts_of(source: str) -> tuple[dict[str, set[str]], list[str]]:
    """The code of the test methods, by name, and all the other code but imports. Comments and layout do not count."""
    tests: dict[str, set[str]] = {}
    shared = []
    for statement in ast.parse(source).body:
        if isinstance(statement, ast.ClassDef):
            shared.append(f"{statement.name} {[ast.dump(base) for base in statement.bases]}")
        for part in statement.body if isinstance(statement, ast.ClassDef) else [statement]:
            if isinstance(part, ast.FunctionDef) and part.name.startswith("test"):
                tests.setdefault(part.name, set()).add(ast.dump(part))
            elif not isinstance(part, ast.Import | ast.ImportFrom):
                shared.append(ast.dump(part))
    return tests, shared


def changed_among(names: Iterable[str], before: str, now: str) -> list[str]:
    """Takes the names of one module's tests, and its old and new text. Any test may use what is not a test."""
    (old_tests, old_shared), (new_tests, new_shared) = parts_of(before), parts_of(now)
    if old_shared != new_shared:
        return list(names)
    changed = {method for method, code in new_tests.items() if not code <= old_tests.get(method, set())}
    return [name for name in names if name.rpartition(".")[2] in changed]


def changed_since(commit: str, names: list[str]) -> list[str]:
    """Work that is not committed counts too."""
    paths = {".".join(it.relative_to(TESTS).with_suffix("").parts): it for it in TESTS.rglob("*.py")}
    before = {module: git("show", f"{commit}:{path.relative_to(ROOT)}").stdout for module, path in paths.items()}
    now = {module: path.read_text() for module, path in paths.items()}
    found = set(users_of_changes(names, before, now))
    for module in (it for it in now if before[it] != now[it]):
        found.update(changed_among((it for it in names if it.startswith(f"{module}.")), before[module], now[module]))
    return [name for name in names if name in found]
