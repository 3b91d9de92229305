"""A client that creates, fills, renames and deletes folders, and one that watches from another node."""

import itertools
import time

from .. import mail
from ..client import SUBJECT, UID, Client, listed, serial_numbers
from ..history import Exchange
from ..imap import ImapError, numbers_in
from .records import Contents, Count, Names, Reshape, Usage

# The life of a family. Names come back, for new folders and for others that are renamed to them.
SCRIPT = """
CREATE a; CREATE a/x; CREATE a/y; APPEND a; APPEND a/x; APPEND a/y; RENAME a b; APPEND b/x;
DELETE b/x; RENAME b/y b/x; CREATE b/y; APPEND b/y; CANCEL b/y; RENAME b a; DELETE a/y; CREATE a/y;
APPEND a/y; RENAME a b; DELETE b/x; DELETE b/y; DELETE b
"""
STEPS = [step.split() for step in SCRIPT.split(";")]
FOLDERS = sorted({name for _, *names in STEPS for name in names})
# Each is more than the KiB in which usage is told. The largest takes several commits.
SIZES = [2500] * 30 + [40_000] * 9 + [1_200_000]
families = (f"Family{number}-" for number in itertools.count())


def names_in(reply):
    names = (line[3] for line in reply.parsed("LIST"))
    return sorted(name.decode() if isinstance(name, bytes) else name for name in names)


def multiappend(folder, messages):
    literals = (b" {%d+}\r\n%s" % (len(message), message) for message in messages)
    return f"APPEND {folder}".encode() + b"".join(literals)


def examine(session, folder):
    """Returns UIDVALIDITY and the number of messages, or None if there is no such folder."""
    try:
        reply = session.ok(f"EXAMINE {folder}")
    except ImapError as error:
        if error.retryable:
            raise
        return None
    return int(reply.code("UIDVALIDITY")[0]), int(reply.parsed("EXISTS")[0][0])


def take_stock(client):
    """Records the usage. Returns each folder's sightings, or None if a change in doubt came between."""

    def outline():
        [(_, _, resources)] = client.imap.ok("GETQUOTAROOT INBOX").parsed("QUOTA")
        used = dict(zip(resources[::3], map(int, resources[1::3])))
        return names_in(client.imap.ok('LIST "" *')), used

    client.log_in()
    with client.recording(Exchange):
        before, sightings, sizes = outline(), {}, []
        for folder in before[0]:
            if not (found := examine(client.imap, folder)):
                return None
            lines = client.imap.ok("UID FETCH 1:* (FLAGS RFC822.SIZE ENVELOPE)").lines("FETCH")
            lines = [line for line in lines if b"ENVELOPE" in line]
            sightings[folder] = [(folder, found[0], *listed(line)[:2]) for line in lines]
            sizes += [int(line.split(b"RFC822.SIZE ")[1].split()[0].strip(b")")) for line in lines]
            client.imap.ok("UNSELECT")
        if outline() != before:
            return None
    client.conclude(client.record(Usage, client.user, resources=before[1], sizes=sizes))
    return sightings


class Shuffler(Client):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.families, self.steps, self.state = [], [], {}

    def step(self, dice):
        self.log_in()
        if not self.steps:
            self.survey()
            self.families.append(next(families))
            self.steps, self.state = STEPS, {}
        # If this step ends in doubt, the family is left as it is.
        ((verb, *names), *rest), self.steps = self.steps, []
        self.reshape(dice, verb, *(self.families[-1] + name for name in names))
        self.steps = rest
        if dice.random() < 0.2:
            self.survey()

    def reshape(self, dice, verb, folder, target=None):
        state, command, subjects = dict(self.state), f"{verb} {folder}", []
        if verb == "CREATE":
            state[folder] = []
        elif verb == "DELETE":
            del state[folder]
        elif verb == "RENAME":
            command += f" {target}"
            state = {name.replace(folder, target): inside for name, inside in state.items()}
        else:
            subjects = [f"mail-{next(serial_numbers)}" for _ in range(dice.randint(2, 5))]
            messages = [mail.message(subject, dice.choice(SIZES)) for subject in subjects]
            # An empty message calls the whole of a MULTIAPPEND off.
            messages += [b""] * (verb == "CANCEL")
            command = multiappend(folder, messages)
            state[folder] = state[folder] + subjects * (verb == "APPEND")
        with self.recording(Reshape, family=self.families[-1], verb=verb, result=state) as reshape:
            reply = self.imap.run(command)
            if reply.status != ("NO" if verb == "CANCEL" else "OK"):
                raise ImapError(command, reply)
            if verb == "APPEND":
                validity, uids = reply.code("APPENDUID")
                pairs = zip(numbers_in(uids), subjects, strict=True)
                reshape.sightings = [(folder, int(validity), *pair) for pair in pairs]
        self.state = state

    def survey(self):
        began = time.monotonic()
        if (stock := take_stock(self)) is None:
            return
        for family in self.families:
            own = {name: inside for name, inside in stock.items() if name.startswith(family)}
            contents = self.record(Contents, self.user, family=family)
            contents.seen = {name: [seen[3] for seen in inside] for name, inside in own.items()}
            contents.start, contents.sightings = began, sum(own.values(), [])
            self.conclude(contents)


class Onlooker(Client):
    def __init__(self, shuffler, node):
        super().__init__(shuffler.history, shuffler.user, node)
        self.families = shuffler.families

    def step(self, dice):
        self.log_in()
        for family in self.families[-1:]:
            with self.recording(Names, family=family) as names:
                names.seen = names_in(self.imap.ok(f'LIST "" "{family}*"'))
            self.look_into(family, dice.choice(names.seen or [family + dice.choice(FOLDERS)]))

    def look_into(self, family, folder):
        with self.recording(Count, family=family, folder=folder) as count:
            if not (found := examine(self.imap, folder)):
                return
            validity, count.seen = found
        # The folder may go at any moment, and the session with it, but no other's mail may show.
        try:
            for line in self.imap.ok("UID FETCH 1:* ENVELOPE").lines("FETCH"):
                if subject := SUBJECT.search(line):
                    uid = int(UID.search(line)[1])
                    count.sightings.append((folder, validity, uid, subject[0].decode()))
            self.imap.ok("UNSELECT")
        except (ImapError, ConnectionError):
            self.close()
