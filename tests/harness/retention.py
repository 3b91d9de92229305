"""What a legal hold has kept, and a user who deletes mail in every way."""

import contextlib
import itertools

from . import mail
from .client import Client
from .history import Exchange

export_numbers = itertools.count()


def kept_mail(cluster, folder, user):
    """Each message with the name of the folder that it left, sorted."""
    target = folder / f"kept-{next(export_numbers)}"
    done = cluster.command("hold export", user, target)
    assert done.returncode == 0, done
    return exported_mail(target)


def exported_mail(target):
    files = [(it.relative_to(target).parent.parent.name, it) for it in target.glob("**/cur/*")]
    return sorted((name[1:] or "INBOX", mail.without_trace(it.read_bytes())) for name, it in files)


def shown_mail(cluster, user, folder):
    with contextlib.closing(cluster.living().imap(user)) as session:
        return [mail.without_trace(it) for it in session.bodies(folder).values()]


def object_ids(session, folder):
    """Selects the folder, and gives its id and those of its messages."""
    session.ok(f"SELECT {folder}")
    emails = [it["EMAILID"][0] for it in session.ok("UID FETCH 1:* EMAILID").fetched()]
    return [session.ok(f"STATUS {folder} (MAILBOXID)").parsed("STATUS")[0][-1][1][0], *emails]


class Shredder(Client):
    """Saves a message, and gets rid of it. `saved` has those that were acknowledged, and `tried` all."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.tried, self.saved, self.ids = [], [], []

    def step(self, dice):
        self.log_in()
        name = f"shredded-{self.node.id}-{len(self.tried)}"
        ways = [(r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"), ("MOVE 1 Trash",), ()]
        self.tried.append(mail.message(name, dice.choice((500, 20_000))))
        with self.recording(Exchange):
            self.imap.ok(f"CREATE {name}")
            self.imap.ok(f"APPEND {name}", self.tried[-1])
            self.saved.append(self.tried[-1])
            self.ids += object_ids(self.imap, name)
            for command in (*dice.choice(ways), "UNSELECT", f"DELETE {name}"):
                self.imap.ok(command)
