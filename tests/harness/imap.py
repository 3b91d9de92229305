"""An IMAP client that hides nothing of the dialogue."""

import re
from dataclasses import dataclass

from .system import awaiting_greeting, connect

LITERAL = re.compile(rb"\{(\d+)\}\r\n$")
TOKEN = re.compile(rb'[()]|"(?:[^"\\]|\\.)*"|~?\{\d+\}\r\n|(?:[^ ()\[\r\n]|\[[^\]]*\])+')


def parse(line):
    """Turns a response into nested lists. Strings become bytes, atoms text, and NIL None."""
    stack, position = [[]], 0
    while match := TOKEN.search(line, position):
        token, position = match.group(), match.end()
        if token == b"(":
            stack.append([])
        elif token == b")":
            inner = stack.pop()
            stack[-1].append(inner)
        elif token.startswith(b'"'):
            stack[-1].append(re.sub(rb"\\(.)", rb"\1", token[1:-1]))
        elif token.startswith((b"{", b"~{")):
            end = position + int(token.strip(b"~{}\r\n"))
            stack[-1].append(line[position:end])
            position = end
        else:
            stack[-1].append(None if token == b"NIL" else token.decode())
    assert len(stack) == 1, f"unbalanced response: {line[:200]}"
    return stack[0]


def pairs(items):
    return dict(zip(items[::2], items[1::2]))


def numbers_in(sequence_set):
    numbers = []
    for part in sequence_set.split(","):
        ends = sorted(map(int, part.split(":")))
        numbers += range(ends[0], ends[-1] + 1)
    return numbers


@dataclass
class Reply:
    status: str
    text: str
    untagged: list

    def lines(self, word):
        """The untagged responses of one kind, such as FETCH or LIST, as they came."""
        pattern = re.compile(rb"\* (\d+ )?" + word.encode() + rb"\b")
        return [line for line in self.untagged if pattern.match(line)]

    def parsed(self, word):
        return [parse(line)[1:] for line in self.lines(word)]

    def fetched(self):
        """The items of each FETCH response, with its sequence number under "#"."""
        return [{"#": int(line[0]), **pairs(line[2])} for line in self.parsed("FETCH")]

    def code(self, name):
        """The arguments of a response code such as UIDVALIDITY, tagged or not."""
        for text in [self.text, *(line.decode() for line in self.lines("OK"))]:
            if match := re.search(rf"\[{name}\b ?([^\]]*)\]", text):
                return match.group(1).split()
        raise AssertionError(f"no [{name}] in {self}")


class ImapError(Exception):
    def __init__(self, command, reply):
        super().__init__(f"{command[:80]}: {reply.status} {reply.text}")
        self.status = reply.status
        self.retryable = reply.status == "NO" and reply.text.startswith("[UNAVAILABLE]")


class Imap:
    def __init__(self, address, timeout=90, connect=connect):
        self.socket = connect(address, timeout)
        self.input = self.socket.makefile("rb")
        self.tags = 0
        with awaiting_greeting(self.socket):
            self.greeting = self.line()

    def close(self):
        self.input.close()
        self.socket.close()

    def line(self):
        parts = []
        while True:
            parts.append(self.input.readline())
            if not parts[-1].endswith(b"\r\n"):
                raise ConnectionError("closed")
            literal = parts[-1].endswith(b"}\r\n") and LITERAL.search(parts[-1])
            if not literal:
                return b"".join(parts)
            parts.append(self.input.read(int(literal.group(1))))

    def run(self, command, literal=None):
        self.tags += 1
        tag = f"t{self.tags} ".encode()
        size = "" if literal is None else f" {{{len(literal)}}}"
        command = command if isinstance(command, bytes) else command.encode()
        self.socket.sendall(tag + command + f"{size}\r\n".encode())
        untagged = []
        while not (line := self.line()).startswith(tag):
            if line.startswith(b"+"):
                self.socket.sendall(literal + b"\r\n")
            else:
                untagged.append(line)
        status, _, text = line[len(tag) : -2].decode(errors="replace").partition(" ")
        return Reply(status, text, untagged)

    def ok(self, command, literal=None):
        reply = self.run(command, literal)
        if reply.status != "OK":
            raise ImapError(command, reply)
        return reply

    def status(self, folder, items="MESSAGES UIDNEXT UIDVALIDITY UNSEEN"):
        [line] = self.ok(f"STATUS {folder} ({items})").parsed("STATUS")
        return {name: int(value) for name, value in pairs(line[2]).items()}

    def body(self, uid):
        fetched = self.ok(f"UID FETCH {uid} BODY.PEEK[]").fetched()
        return next((items["BODY[]"] for items in fetched if "BODY[]" in items), None)

    def bodies(self, folder="INBOX"):
        """Every message of a folder, by UID."""
        self.ok(f"EXAMINE {folder}")
        fetched = self.ok("UID FETCH 1:* BODY.PEEK[]").fetched()
        return {int(items["UID"]): items["BODY[]"] for items in fetched}
