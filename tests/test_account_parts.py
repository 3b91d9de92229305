"""Whatever copies an account brings each of its parts, or names it and does not exit with 0."""

import contextlib
import subprocess

from harness import mail
from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import CANDOR, PASSWORD, address
from harness.lying import lose_page
from harness.moving import names
from harness.sieve import ManageSieve
from harness.syncing.shuffler import multiappend
from test_hidden_mail_exits import migrate_and_hide
from test_migration_uidls import uidls
from test_outbox_exits import redirect_to_a_busy_relay

USER, OTHER = address(0), address(1)
FIRST, HIDDEN, THIRD, SENT, HELD, UNSENT = map(mail.message, ("first", "hidden", "third", "sent", "held", "unsent"))
NAMED = [
    "Dovecot must serve it with prefix \"\" and separator '.'",
    'give "Gesendet" the special use \\Sent',
    "left out: the redirect to",
    "candor-home has 1 Sieve script",
    "left out: 1 that a migration has hidden",
    "1 that a legal hold has kept",
]


def give_every_part(case):
    def order(*words):
        case.cluster.command(*words).check_returncode()

    redirect_to_a_busy_relay(case)
    old = case.folder / "old"
    (old / "cur").mkdir(parents=True)
    for name, message in zip("abc", (FIRST, HIDDEN, THIRD), strict=True):
        (old / f"cur/{name}:2,F").write_bytes(message)
    (old / "dovecot-uidlist").write_text("3 V7 N4\n1 Pone :a\n2 Ptwo :b\n3 Pthree :c\n")
    order("migrate", USER, "--from", f"maildir:{old}", "--separator", ".")
    (old / "cur/b:2,F").unlink()
    order("migrate", USER, "--from", f"maildir:{old}", "--final")
    order("hold place", USER)
    with contextlib.closing(case.cluster.living().imap(USER)) as session:
        for command in (r"CREATE Gesendet (USE (\Sent))", "CREATE Gone", "SUBSCRIBE Gone", "SUBSCRIBE Gesendet"):
            session.ok(command)
        session.ok("APPEND Gesendet", SENT)
        session.ok("APPEND Gone", HELD)
        session.ok("DELETE Gone")
    with contextlib.closing(case.cluster.living().lmtp()) as session:
        session.deliver(USER, UNSENT)


def shown(cluster, user):
    """The mail, the subscriptions, the folders for sent mail and the separator."""
    with contextlib.closing(cluster.living().imap(user)) as session:
        listed = list(names(session, "LIST"))
        return (
            {name: [it[it.index(FIRST[:5]) :] for it in session.bodies(name).values()] for name, *_ in listed},
            sorted(name for name, *_ in names(session, "LSUB")),
            [name for name, _, attributes in listed if "\\Sent" in attributes],
            session.ok('LIST "" ""').parsed("LIST")[0][2],
        )


COPIED = ({"INBOX": [FIRST, THIRD, UNSENT], "Gesendet": [SENT]}, ["Gesendet", "Gone"], ["Gesendet"], b".")


def files(maildir):
    """Dovecot's index has the time of the export, so it is passed over."""
    found = (it for it in maildir.rglob("*") if it.is_file() and it.name != "dovecot.index.log")
    return {it.relative_to(maildir): it.read_bytes() for it in found}


class Exports(ClusterCase):
    def test_an_export_and_a_salvage_bring_or_name_every_part_and_a_migration_reads_them_back(self):
        self.start(databases=1, users=2)
        give_every_part(self)
        for verb, code in (("export", 1), ("salvage", 3)):
            result = self.cluster.command(f"user {verb}", USER, self.folder / verb)
            self.assertEqual((result.returncode, [it for it in NAMED if it not in result.stdout]), (code, []), result)
        self.assertEqual(files(self.folder / "export"), files(self.folder / "salvage"))
        source = f"maildir:{self.folder / 'export'}"
        self.cluster.command("migrate", OTHER, "--from", source, "--separator", ".").check_returncode()
        self.cluster.command("user special-use", OTHER, "Gesendet", "sent").check_returncode()
        self.assertEqual(shown(self.cluster, OTHER), COPIED)
        self.assertEqual(uidls(self.cluster.living().entry["pop3"], OTHER)[:2], ["one", "three"])

    def test_an_export_is_whole_when_it_appears(self):
        self.start(databases=1, users=1)
        give_every_part(self)
        whole = self.folder / "whole"
        self.cluster.command("user export", USER, whole)
        for verb in ("export", "salvage"):
            target = self.folder / verb
            with subprocess.Popen([CANDOR, "user", verb, "--dir", self.cluster.dir, USER, target]) as process:
                while not target.exists() and process.poll() is None:
                    pass
                process.kill()
            self.assertEqual(files(target), files(whole))
        self.assertNotIn("P", (whole / "dovecot-uidlist").read_text().splitlines()[0])

    def exit_codes(self):
        return [self.cluster.command(f"user {it}", USER, self.folder / it).returncode for it in ("export", "salvage")]

    def test_a_script_is_no_reason_for_an_exit_code(self):
        ManageSieve(self.start(databases=1, users=1).living(), USER).install("keep;")
        self.assertEqual(self.exit_codes(), [0, 0])

    def test_hidden_mail_alone_is_enough_for_an_exit_code(self):
        self.start(databases=1, users=1)
        migrate_and_hide(self)
        self.assertEqual(self.exit_codes(), [1, 3])

    def test_a_salvage_names_a_lost_list_of_kept_mail_and_gives_nothing_up(self):
        self.start(databases=1, users=1, faulty_disks=True).wait_healthy()
        self.cluster.command("hold place", USER).check_returncode()
        session, folder = self.cluster.living().imap(USER), "kept" * 50
        session.ok(f"CREATE {folder}")
        session.ok(multiappend(folder, [mail.message(number, 300) for number in range(400)]))
        session.ok(f"DELETE {folder}")
        lose_page(self.cluster, lambda pages: max(pages, key=lambda number: pages[number].count(folder.encode())))
        result = self.cluster.command("user salvage", USER, self.folder / "maildir", "--accept-data-loss", seconds=200)
        self.assertIn("LOST: the rest of the list of hidden and kept mail", result.stdout)
        self.assertIn("nothing was given up", result.stderr)


class Restores(ArchiveCase):
    def order(self, *words):
        self.cluster.command(*words).check_returncode()

    def test_a_restore_brings_or_names_every_part_and_a_second_run_changes_nothing(self):
        self.start(databases=1, users=1)
        give_every_part(self)
        then = moment()
        self.order("hold release", USER)
        self.order("user delete", USER)
        for _ in range(2):
            result = self.cluster.command("user restore", USER, "--at", then)
            self.assertNotEqual(result.returncode, 0)
            self.assertRegex(result.stdout + result.stderr, "(?s)former POP3 server.*legal hold.* 1 in all")
            inbox = {"INBOX": [FIRST, THIRD, UNSENT, HIDDEN]}
            self.assertEqual(shown(self.cluster, USER), (COPIED[0] | inbox, *COPIED[1:]))

    def test_no_folder_expires_after_a_restore_that_did_not_before(self):
        node = self.start(databases=1, users=1).living()
        for folder in ("Spam", "Trash"):
            node.imap(USER).ok(f"CREATE {folder}")
            node.imap(USER).ok(f"APPEND {folder}", mail.message(folder))
            self.order("user special-use", USER, folder, "none")
        self.order("user namespace", USER, "--separator", ".")
        then = moment()
        self.order("user delete", USER)
        self.order("user default-folders", "Spam=junk")
        node.admin("POST", "/v1/users", {"address": USER, "password": PASSWORD})
        result = self.cluster.command("user restore", USER, "--at", then, "--same-owner")
        uses = {name: attributes & {"\\Junk", "\\Trash"} for name, _, attributes in names(node.imap(USER), "LIST")}
        self.assertEqual(uses, {"INBOX": set(), "Spam": set(), "Trash": set()})
        self.assertIn("separator '.'", result.stdout + result.stderr)
