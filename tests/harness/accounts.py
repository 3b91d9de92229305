"""An operator's orders about accounts, and what their users then see."""

import contextlib
import tempfile
from pathlib import Path
from typing import Any

from . import mail
from .cluster import PASSWORD


def maildir(path: Path, validity: int, subject: str) -> str:
    """Writes a Maildir whose INBOX has one message, and returns its URL."""
    for part in ("cur", "new", "tmp"):
        (path / part).mkdir(parents=True)
    (path / "cur/1.source:2,").write_bytes(mail.message(subject))
    (path / "dovecot-uidlist").write_text(f"3 V{validity} N2\n1 :1.source\n")
    return f"maildir:{path}"


class AccountSteps:
    cluster: Any

    def order(self, verb: str, *arguments: Any) -> str:
        done = self.cluster.command(verb, *arguments)
        assert done.returncode == 0, done
        return done.stdout

    def refusal(self, verb: str, *arguments: Any) -> str:
        done = self.cluster.command(verb, *arguments)
        assert done.returncode != 0, done
        return done.stdout + done.stderr

    def add_account(self, name: str) -> None:
        self.order("user add", name, "--password", PASSWORD)

    def send(self, name: str, subject: str) -> None:
        with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
            lmtp.deliver(name, mail.message(subject))

    def login_result(self, name: str, password: str = PASSWORD, node: Any = None) -> str:
        """`OK`, or the code of the refusal."""
        with contextlib.closing((node or self.cluster.living()).imap()) as session:
            reply = session.run(f'LOGIN "{name}" "{password}"')
        return "OK" if reply.status == "OK" else reply.text.split("]")[0].lstrip("[")

    def exported_validity(self, name: str) -> int:
        """That of INBOX. An export needs no login, so it works before the accounts are confirmed."""
        with tempfile.TemporaryDirectory() as folder:
            self.order("user export", name, Path(folder, "maildir"))
            return int(Path(folder, "maildir/dovecot-uidlist").read_text().split()[1].removeprefix("V"))

    def validity(self, name: str, folder: str = "INBOX") -> int:
        with contextlib.closing(self.cluster.living().imap(name)) as session:
            return session.status(folder)["UIDVALIDITY"]
