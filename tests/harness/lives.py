"""The whole lives of accounts that share a few addresses, in a seeded order, beside a model of the manual."""

import contextlib
import itertools
import json
import random
import re
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from . import mail
from .accounts import AccountSteps
from .archive import moment
from .clock import Clock
from .cluster import candor
from .lmtp import LmtpError
from .pop3 import Pop3
from .retention import kept_mail
from .sieve import ManageSieve, plain
from .system import in_parallel

ADDRESSES = [f"{it}@example.test" for it in ("ann", "bob", "cyd", "dot", "eli", "fay")]
TRASH_SECONDS = 4
MAX_DATABASES = 4
EXTRA_CLOCK_SPEED = 2
SOURCE_VALIDITY = 1_600_000_000
SCRIPT = 'require ["fileinto", "mailbox"]; if header :contains "subject" "filed" { fileinto :create "Work"; }'
# These are given with the domain's own token, after another domain's has tried them.
DOMAINS_VERBS = {f"user {it}" for it in ("add", "rename", "delete", "passwd", "suspend", "resume", "sessions", "kick")}
DOMAINS_VERBS |= {"user script off", "alias add", "alias delete"}


@dataclass(eq=False)
class Account:
    first_address: str
    name: str
    password: str
    old_password: str = "never-set"
    is_suspended: bool = False
    # By the operator's restore, which the domain's token cannot lift.
    is_locked: bool = False
    is_held: bool = False
    # The folder of each subject, and a time before it came there.
    messages: dict[str, tuple[str, float]] = field(default_factory=dict)
    kept: set[str] = field(default_factory=set)
    # The folder that each withdrawn subject has left.
    withdrawn: dict[str, str] = field(default_factory=dict)
    # Until the final pass of its migration.
    source: Path | None = None
    # A time just before its deletion.
    deleted_at: str | None = None

    def lose(self, subject: str) -> None:
        del self.messages[subject]
        if self.is_held:
            self.kept.add(subject)

    def move(self, source: str, target: str) -> None:
        self.messages |= {it: (target, time.monotonic()) for it, place in self.messages.items() if place[0] == source}


class Lives(AccountSteps):
    """Each step does nothing if no account or address suits it."""

    message_bytes = 500

    def __init__(self, cluster: Any, folder: Path, seed: int) -> None:
        self.cluster, self.folder, self.dice = cluster, folder, random.Random(seed)
        # Incidents come between the other steps, and draw from their own dice.
        self.incident_dice = random.Random(seed)
        self.orders: dict[str, str] = {}
        # Also the aliases of deleted accounts.
        self.owners: dict[str, Account] = {}
        self.meanings: dict[tuple, str] = {}
        self.numbers = itertools.count(1)
        self.clock = Clock(folder)
        # The log's times are in order again from then on, after the clock has been ahead.
        self.clock_overtaken_at = 0.0
        cluster.nodes[0].entry["command"][:0] = self.clock.prefix
        self.restart()
        self.set_expiry(TRASH_SECONDS)
        self.own_token, self.rivals_token = map(self.token_for, ("example.test", "rival.test"))

    def token_for(self, domain: str) -> str:
        return self.order("token add", domain, "--role", "admin", "--domain", domain).strip()

    def run(self, rounds: int) -> None:
        """A round has every step at least once, so that a short run meets them all."""
        rare = [self.grow, self.restart, self.park_trash, self.restore, self.finish_migration, self.add_migrating]
        rare += [self.race_clock, self.pause_migration, self.replace]
        usual = [self.add_alias, self.delete_alias, self.toggle_hold, self.set_password, self.migrate, self.pop]
        usual += [self.expunge, self.move_to_trash, self.toggle_suspension]
        steps = rare + 2 * usual + 5 * [self.add, self.rename, self.deliver] + 3 * [self.delete]
        for _ in range(rounds):
            for step in self.dice.sample(steps, len(steps)):
                print(step.__name__, flush=True)
                with contextlib.suppress(NothingSuits):
                    step()
                    self.meet_incident()
                    self.check()
        for account in self.accounts():
            for subject in list(account.withdrawn):
                self.reinstate(account, subject)
        self.check()

    def go_back(self, restore: Callable[[str], Any]) -> None:
        """The whole cluster is restored to just before a withdrawal and a `user script off`. Neither may be undone."""
        while len(users := [it for it in self.accounts() if not it.is_suspended and not it.source]) < 2:
            self.make_room_for_user()
        reader, stolen = self.dice.sample(users, 2)
        self.deliver_to(reader.name, "INBOX")
        subject = next(reversed(reader.messages))
        sieve = ManageSieve(self.cluster.living())
        sieve.ok(f'AUTHENTICATE "PLAIN" "{plain(stolen.name, stolen.password)}"')
        sieve.install("discard;")
        time.sleep(max(0, self.clock_overtaken_at - time.monotonic()))
        at = moment()
        self.withdraw(reader, subject)
        self.order("user script off", stolen.name)
        self.cluster.living().admin("POST", "/v1/archive/flush")
        limits = self.cluster.living().admin("GET", "/v1/domains/example.test")["limits"]
        self.cluster = restore(at)
        assert self.cluster.living().admin("GET", "/v1/domains/example.test")["limits"] == limits
        for account in (reader, stolen):
            assert self.login_result(account.name, account.password) == "UNAVAILABLE", account.name
        self.order("database confirm-accounts", "--all")
        stolen.is_suspended = True
        self.deliver_to(stolen.name, "INBOX")
        self.check()
        self.cluster.living().admin("POST", f"/v1/users/{stolen.name}/resume")
        stolen.is_suspended = False
        self.reinstate(reader, subject)
        self.check()

    def make_room_for_user(self) -> None:
        if suspended := next((it for it in self.accounts() if it.is_suspended), None):
            self.resume(suspended)
            suspended.is_suspended = False
        elif any(it.source for it in self.accounts()):
            self.finish_migration()
        else:
            self.add_past_aliases()

    def add_past_aliases(self) -> None:
        if all(map(self.living_owner, ADDRESSES)):
            self.delete_alias()
        with contextlib.suppress(NothingSuits):
            self.add()

    def order(self, verb: str, *arguments: Any) -> str:
        print("   ", verb, *arguments, flush=True)
        if verb not in DOMAINS_VERBS:
            return super().order(verb, *arguments)
        command = (*verb.split(), *arguments, "--admin", self.cluster.living().entry["admin"], "--token")
        assert "only the accounts of rival.test" in candor(*command, self.rivals_token).stderr
        done = candor(*command, self.own_token)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def message(self, subject: str) -> bytes:
        return f"Message-ID: <{subject}@client.test>\r\n".encode() + mail.message(subject, self.message_bytes)

    def send(self, address: str, subject: str) -> None:
        with contextlib.closing(self.cluster.living().lmtp()) as session:
            session.deliver(address, self.message(subject))

    def subject_of(self, message: bytes) -> str:
        return re.findall(rb"Subject: (\S+)", message)[0].decode()

    def pick(self, choices: Any) -> Any:
        if not (choices := list(choices)):
            raise NothingSuits
        return self.dice.choice(choices)

    def living_owner(self, address: str) -> Account | None:
        owner = self.owners.get(address)
        return owner if owner and not owner.deleted_at else None

    def accounts(self) -> list[Account]:
        return list(dict.fromkeys(filter(None, map(self.living_owner, ADDRESSES))))

    def free_address(self) -> str:
        return self.pick(it for it in ADDRESSES if not self.living_owner(it))

    def user(self) -> Account:
        return self.pick(it for it in self.accounts() if not it.is_suspended and not it.source)

    def imap(self, account: Account) -> Any:
        return contextlib.closing(self.cluster.living().imap(account.name, account.password))

    def pop3(self, account: Account) -> Any:
        session = Pop3(self.cluster.living().entry["pop3"])
        session.ok(f"USER {account.name}")
        session.ok(f"PASS {account.password}")
        return contextlib.closing(session)

    def set_expiry(self, seconds: int | None) -> None:
        rule = {"trash_seconds": seconds, "junk_seconds": None, "allow_short": True}
        self.cluster.living().admin("PUT", "/v1/expiry", rule)

    def create(self) -> Account:
        address, password = self.free_address(), f"secret-{next(self.numbers)}"
        self.order("user add", address, "--password", password)
        self.owners[address] = Account(address, address, password)
        return self.owners[address]

    def add(self) -> None:
        self.deliver_to(self.create().name, "INBOX")

    def add_migrating(self) -> Account:
        account = self.create()
        account.source = self.folder / f"source-{next(self.numbers)}"
        self.run_pass(account)
        return account

    def pause_migration(self) -> None:
        """Its Trash stays for more than a period, though the restart has made a skip due."""
        if not any(it.source and not it.is_suspended for it in self.accounts()):
            self.add_migrating()
        self.restart()
        time.sleep(2 * TRASH_SECONDS)

    def run_pass(self, account: Any, *options: str) -> None:
        for name, path in (("INBOX", account.source), ("Trash", account.source / ".Trash")):
            subject, uids = f"migrated-{next(self.numbers)}", path / "dovecot-uidlist"
            if not uids.exists():
                for part in ("cur", "new", "tmp"):
                    (path / part).mkdir(parents=True)
            (path / f"cur/{subject}:2,").write_bytes(self.message(subject))
            files = sorted((it.name.split(":")[0] for it in path.glob("cur/*")), key=lambda it: (len(it), it))
            lines = [f"3 V{SOURCE_VALIDITY + (name == 'Trash')} N{len(files) + 1}"]
            uids.write_text("\n".join(lines + [f"{uid} :{it}" for uid, it in enumerate(files, 1)]) + "\n")
            account.messages[subject] = (name, time.monotonic())
        self.order("migrate", account.name, "--from", f"maildir:{account.source}", *options)

    def migrate(self) -> None:
        self.run_pass(self.pick(it for it in self.accounts() if it.source))

    def finish_migration(self) -> None:
        account = self.pick(it for it in self.accounts() if it.source)
        self.run_pass(account, "--final")
        account.source = None

    def rename(self) -> None:
        account = self.pick(self.accounts())
        name = self.pick(it for it in ADDRESSES if self.living_owner(it) in (None, account) and it != account.name)
        self.rename_to(account, name)

    def rename_to(self, account: Account, name: str) -> None:
        self.order("user rename", account.name, name)
        account.name, self.owners[name] = name, account

    def replace(self) -> None:
        """One account takes another's name, if it can that of one whose INBOX has the same UIDVALIDITY."""
        while len(self.accounts()) < 3:
            self.add()
        self.check()
        validities = {}
        for account in (it for it in self.accounts() if not it.is_suspended):
            with self.imap(account) as session:
                validities[account] = session.status("INBOX")["UIDVALIDITY"]
        pairs = [it for it in itertools.permutations(validities, 2) if not it[0].is_held]
        old, new = self.pick([it for it in pairs if validities[it[0]] == validities[it[1]]] or pairs)
        self.remove(old, "unknown")
        self.rename_to(new, old.name)

    def add_alias(self) -> None:
        account, alias = self.pick(self.accounts()), self.free_address()
        self.order("alias add", alias, account.name)
        self.owners[alias] = account

    def delete_alias(self) -> None:
        owners = self.owners.items()
        alias = self.pick(at for at, it in owners if it.deleted_at or at not in (it.name, it.first_address))
        self.order("alias delete", alias)
        del self.owners[alias]

    def toggle_suspension(self) -> None:
        account = self.pick([it for it in self.accounts() if it.is_suspended] or self.accounts())
        if account.is_suspended:
            self.resume(account)
        elif account.source:
            self.order("user suspend", account.name)
        else:
            self.suspend_stolen(account)
        account.is_suspended ^= True

    def resume(self, account: Account) -> None:
        if account.is_locked:
            path = f"/v1/users/{account.name}/resume"
            _, answer = self.cluster.living().http("POST", path, f"Bearer {self.own_token}")
            assert b"the operator has suspended" in answer, answer
            self.cluster.living().admin("POST", path)
        else:
            self.order("user resume", account.name)
        account.is_locked = False

    def suspend_stolen(self, account: Account) -> None:
        """An intruder is still connected, and has left a script that would destroy new mail."""
        sieve = ManageSieve(self.cluster.living())
        for command, script in [
            (f'AUTHENTICATE "PLAIN" "{plain(account.name, account.password)}"', None),
            ('PUTSCRIPT "stolen"', "discard;"),
            ('SETACTIVE "stolen"', None),
        ]:
            sieve.ok(command, script)
        self.order("user suspend", account.name)
        assert " sieve " in self.order("user sessions", account.name)
        self.order("user kick", account.name)
        assert sieve.response().startswith("BYE")
        self.deliver_to(account.name, "INBOX")
        self.order("user script off", account.name)

    def toggle_hold(self) -> None:
        account = self.pick([it for it in self.accounts() if it.is_held] or self.accounts())
        # All that goes between these two looks has gone under the hold.
        if account.is_held:
            self.check_even_if_suspended(account)
            self.order("hold release", account.name)
        else:
            self.order("hold place", account.name)
            self.check_even_if_suspended(account)
        account.is_held ^= True

    def check_even_if_suspended(self, account: Account) -> None:
        if account.is_suspended:
            self.resume(account)
        self.check_mail(account)
        if account.is_suspended:
            self.order("user suspend", account.name)

    def set_password(self) -> None:
        account = self.pick(self.accounts())
        account.old_password, account.password = account.password, f"secret-{next(self.numbers)}"
        self.order("user passwd", account.name, "--password", account.password)

    def delete(self) -> None:
        account = self.pick(self.accounts())
        if account.is_held:
            assert "legal hold" in self.refusal("user delete", account.name)
        else:
            self.remove(account, "unknown")

    def remove(self, account: Account, at: str) -> None:
        self.order("user delete", account.name)
        account.deleted_at, account.kept, account.source = at, set(), None
        del self.owners[account.first_address]

    def restore(self) -> None:
        """Another account may have had its first address in between."""
        time.sleep(max(0, self.clock_overtaken_at - time.monotonic()))
        account, at = self.pick(it for it in self.accounts() if not it.is_held), moment()
        self.remove(account, at)
        has_had_other_owner = self.dice.random() < 0.5
        if has_had_other_owner:
            self.add_account(account.first_address)
            self.order("user delete", account.first_address)
        self.cluster.living().admin("POST", "/v1/archive/flush")
        self.order("user restore", account.first_address, "--at", at)
        account.deleted_at, self.owners[account.first_address] = None, account
        if has_had_other_owner:
            self.order("user passwd", account.name, "--password", account.password)
            account.is_suspended = account.is_locked = True

    def grow(self) -> None:
        self.order("database grow", "--to", self.pick(range(len(self.cluster.databases()) + 1, MAX_DATABASES + 1)))

    def restart(self) -> None:
        for node in self.cluster.nodes:
            node.kill()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()

    def deliver(self) -> None:
        address = self.dice.choice(ADDRESSES)
        account = self.living_owner(address)
        if not account:
            try:
                self.send(address, "for-nobody")
            except LmtpError as error:
                assert not error.retryable, error
            else:
                raise AssertionError(f"{address} has no account, and took mail")
        elif not account.source:
            is_filed = not account.is_suspended and self.dice.random() < 0.5
            if is_filed:
                sieve = ManageSieve(self.cluster.living())
                sieve.ok(f'AUTHENTICATE "PLAIN" "{plain(account.name, account.password)}"')
                sieve.install(SCRIPT)
            self.deliver_to(address, "Work" if is_filed else "INBOX")

    def deliver_to(self, address: str, folder: str) -> None:
        subject = f"{'filed' if folder == 'Work' else 'sent'}-{next(self.numbers)}"
        self.owners[address].messages[subject] = (folder, time.monotonic())
        self.send(address, subject)

    def expunge(self) -> None:
        account = self.user()
        self.deliver_to(account.name, "INBOX")
        with self.imap(account) as session:
            uid, body = max(session.bodies().items())
            for command in ("SELECT INBOX", rf"UID STORE {uid} +FLAGS (\Deleted)", "CLOSE"):
                session.ok(command)
        account.lose(self.subject_of(body))

    def pop(self) -> None:
        account = self.user()
        self.deliver_to(account.name, "INBOX")
        with self.pop3(account) as session:
            account.lose(self.subject_of(session.read("RETR 1")))
            session.ok("DELE 1")
            session.ok("QUIT")

    def move_to_trash(self, account: Account | None = None) -> Account:
        account = account or self.user()
        self.deliver_to(account.name, "INBOX")
        account.move("INBOX", "Trash")
        with self.imap(account) as session:
            session.run("CREATE Trash")
            session.ok("SELECT INBOX")
            session.ok("MOVE 1:* Trash")
        return account

    def park_trash(self) -> None:
        """Trash has another name for a whole period, in which no sweep runs. No check depends on these times."""
        account = self.move_to_trash()
        time.sleep(TRASH_SECONDS / 2)
        self.set_expiry(None)
        with self.imap(account) as session:
            session.ok("RENAME Trash Parked")
            left = set(map(self.subject_of, session.bodies("Parked").values()))
            self.account_for_expiry(account, left | {it for it, at in account.messages.items() if at[0] != "Trash"})
            time.sleep(TRASH_SECONDS + 1)
            account.move("Trash", "Trash")
            session.ok("RENAME Parked Trash")
        self.set_expiry(TRASH_SECONDS)

    def race_clock(self) -> None:
        """For most of a period, both clocks of the account's active run far too fast."""
        account = self.user()
        self.cluster.switch_over(self.cluster.database_of(account.name), self.cluster.nodes[0])
        began, lead = time.monotonic(), 0.0
        self.move_to_trash(account)
        while (passed := time.monotonic() - began) < TRASH_SECONDS - 0.5:
            self.clock.jump_monotonic(passed * EXTRA_CLOCK_SPEED - lead)
            self.clock.jump_wall(lead := passed * EXTRA_CLOCK_SPEED)
            time.sleep(0.02)
        self.clock.jump_wall(0)
        self.clock_overtaken_at = time.monotonic() + lead
        self.check_mail(account)

    def meet_incident(self) -> None:
        """Finds, withdraws or reinstates a message, or tries a limit. Mail in Trash may go, so it is left alone."""
        dice, accounts = self.incident_dice, [it for it in self.accounts() if not it.source]
        shown = [(it, name) for it in accounts for name, place in it.messages.items() if place[0] != "Trash"]
        withdrawn = [(it, name) for it in accounts for name in it.withdrawn]
        action = dice.choice(["withdraw", "withdraw", "reinstate", "index", "find", "find", "limit", "none"])
        if action == "index":
            self.order("message index")
        elif action == "limit":
            self.meet_limit()
        elif action == "reinstate" and withdrawn:
            self.reinstate(*dice.choice(withdrawn))
        elif action in ("find", "withdraw") and shown:
            account, subject = dice.choice(shown)
            sought = ("--message-id", f"{subject}@client.test", "--json")
            [copy] = map(json.loads, self.order("message find", *sought).splitlines())
            assert (copy["address"], copy["folder"]) == (account.name, account.messages[subject][0]), copy
            if action == "withdraw":
                self.withdraw(account, subject)

    def withdraw(self, account: Account, subject: str) -> None:
        done = self.order("message withdraw", "--message-id", f"{subject}@client.test", "--json")
        self.orders[subject] = json.loads(done)["order"]
        account.withdrawn[subject] = account.messages.pop(subject)[0]

    def reinstate(self, account: Account, subject: str) -> None:
        assert json.loads(self.order("message reinstate", self.orders[subject], "--json"))["messages"] == 1
        account.messages[subject] = (account.withdrawn.pop(subject), time.monotonic())

    def account_for_expiry(self, account: Account, present: Any) -> None:
        for subject in set(account.messages) - set(present):
            folder, since = account.messages[subject]
            age = time.monotonic() - since
            is_due = folder == "Trash" and age > TRASH_SECONDS and not account.source
            assert is_due, f"{subject} has gone from {folder} of {account.name} after {age:.1f} s, for no reason"
            account.lose(subject)

    def note_meaning(self, subject: str, *id: Any) -> None:
        assert self.meanings.setdefault(id, subject) == subject, f"{id} was {self.meanings[id]}, and is {subject}"

    def check(self) -> None:
        for account in self.accounts():
            if not account.is_suspended:
                self.check_mail(account)
            if account.kept:
                kept = {self.subject_of(it) for _, it in kept_mail(self.cluster, self.folder, account.name)}
                assert account.kept <= kept, f"the hold of {account.name} has lost {account.kept - kept}"
        self.check_refused_logins()
        self.check_domain()

    def check_domain(self) -> None:
        node, names = self.cluster.living(), sorted(it.name for it in self.accounts())
        for query, wanted in (("domain=example.test", names), ("contains=n@", [it for it in names if "n@" in it])):
            assert sorted(node.admin("GET", f"/v1/users?details=false&{query}")["users"]) == wanted, query
        totals = node.admin("GET", "/v1/domains/example.test")
        suspended = sum(it.is_suspended for it in self.accounts())
        assert (totals["accounts"], totals["suspended_accounts"]) == (len(names), suspended), totals
        folders = [folder for it in self.accounts() for folder, _ in it.messages.values()]
        assert len(folders) - folders.count("Trash") <= totals["messages"] <= len(folders), totals

    def meet_limit(self) -> None:
        limit = ("domain limit", "example.test", "--quotas", "none", "--accounts")
        self.order(*limit, len(self.accounts()))
        assert "may have" in self.refusal("user add", "one-more@example.test", "--password", "secret")
        self.order(*limit, len(ADDRESSES))

    def check_mail(self, account: Account) -> None:
        found: dict[str, str] = {}
        with self.imap(account) as session:
            for *_, name in session.ok('LIST "" *').parsed("LIST"):
                folder = name if isinstance(name, str) else name.decode()
                validity = session.status(folder)["UIDVALIDITY"]
                [mailbox_id] = session.ok(f"STATUS {folder} (MAILBOXID)").parsed("STATUS")[0][-1][1]
                session.ok(f"EXAMINE {folder}")
                # Mail may expire in the middle of this.
                for it in session.run("UID FETCH 1:* BODY.PEEK[]").fetched():
                    if b"Subject" in (body if isinstance(body := it.get("BODY[]"), bytes) else b""):
                        subject = self.subject_of(body)
                        is_expected = account.messages.get(subject, [None])[0] == folder and subject not in found
                        assert is_expected, f"{account.name} should not have {subject} in {folder}"
                        found[subject] = folder
                        self.note_meaning(subject, account.name, folder, validity, int(it["UID"]))
                        self.note_meaning(subject, mailbox_id, int(it["UID"]))
        self.account_for_expiry(account, found)
        with self.pop3(account) as pop3:
            uidls = [line.split()[1] for line in pop3.read("UIDL").splitlines()]
            pop3.ok("QUIT")
        for uidl, subject in zip(uidls, (it for it in found if found[it] == "INBOX"), strict=True):
            self.note_meaning(subject, account.name, uidl)

    def check_refused_logins(self) -> None:
        logins = [(it.name, it.old_password) for it in self.accounts()]
        for address, owner in self.owners.items():
            if address != owner.name or owner.is_suspended or owner.deleted_at:
                logins.append((address, owner.password))
        for login in logins:
            assert self.login_result(*login) != "OK", f"{login} logs in"


class NothingSuits(Exception):
    pass


class ColdLives(Lives):
    """All mail is large, and is cold before the next step. Each look compares its bytes."""

    message_bytes = 120_000

    def send(self, address: str, subject: str) -> None:
        super().send(address, subject)
        self.cool()

    def cool(self) -> None:
        self.cluster.living().admin("POST", "/v1/cold/pass")

    def check(self) -> None:
        self.cool()
        super().check()

    def subject_of(self, message: bytes) -> str:
        subject = super().subject_of(message)
        assert mail.without_trace(message) == self.message(subject), f"{subject} has other bytes"
        return subject
