"""Finds assertions that a node's log contains something. A thread writes that log, so a line can be late."""

import ast
from collections.abc import Iterator

ADVICE = "a line can reach the log late, so wait for it with `await_logged`"
DEMANDS_PRESENCE = {"assertIn": 2, "assertRegex": 2, "assertTrue": 1, "assertGreater": 2, "assertGreaterEqual": 2}


def is_other_log(call: ast.Call) -> bool:
    return ast.unparse(call).startswith("dovecot.")


def is_log(expression: ast.AST, names_of_logs: set[str]) -> bool:
    def reads_one(part: ast.AST) -> bool:
        if isinstance(part, ast.Call):
            return ast.unparse(part.func).endswith((".logged", ".log.read_text")) and not is_other_log(part)
        return isinstance(part, ast.Name) and part.id in names_of_logs

    return any(map(reads_one, ast.walk(expression)))


def checked_arguments(call: ast.Call) -> list[ast.expr]:
    """Those that must contain something. A log that is only the failure's message does not count."""
    name = call.func.attr if isinstance(call.func, ast.Attribute) else ""
    if name == "assertEqual" and any(isinstance(it, ast.Constant) and it.value for it in call.args[:2]):
        return call.args[:2]
    return call.args[: DEMANDS_PRESENCE.get(name, 0)]


def lines_in(source: str) -> Iterator[int]:
    for function in (it for it in ast.walk(ast.parse(source)) if isinstance(it, ast.FunctionDef)):
        parts = list(ast.walk(function))
        texts = (it for it in parts if isinstance(it, ast.Assign) and isinstance(it.value, ast.Call))
        names = {ast.unparse(it.targets[0]) for it in texts if is_whole_log(it.value)}
        calls = (it for it in parts if isinstance(it, ast.Call))
        yield from (call.lineno for call in calls if any(is_log(it, names) for it in checked_arguments(call)))


def is_whole_log(call: ast.expr) -> bool:
    return isinstance(call, ast.Call) and not call.args and is_log(call, set())
