"""An account keeps the prefix and the separator of the server that it came from."""

import test_migration_reports
from harness import mail
from harness.archive import ArchiveCase, moment
from harness.moving import Apps
from harness.sieve import ManageSieve
from test_migration_reports import USER


def said(session, command):
    """The status, and the names in the answer, with those attributes that both servers give."""
    reply, known = session.run(command), {"\\Noselect", "\\HasChildren"}

    def text(name):
        return name.decode() if isinstance(name, bytes) else name

    kept = {"LIST": known, "LSUB": set()}
    listed = {(text(it[3]), it[2], *sorted(set(it[1]) & kept[verb])) for verb in kept for it in reply.parsed(verb)}
    return reply.status, listed, sorted(str([text(it[1]), it[2]]) for it in reply.parsed("STATUS"))


class Namespaces(test_migration_reports.Moving):
    def filled(self, prefix, separator, **options):
        dovecot = self.dovecot(separator=separator, namespace=f"prefix = {prefix}", **options)
        old = dovecot.imap(USER)
        self.names = [prefix + name.replace("/", separator) for name in ("Sent", "Bills", "Bills/2026", "Gr&APw-n")]
        for name in self.names:
            old.ok(f'CREATE "{name}"')
            old.ok(f'SUBSCRIBE "{name}"')
        for name in ("INBOX", *self.names):
            old.ok(f'APPEND "{name}"', mail.message(name))
        return dovecot, old

    def assert_served_alike(self, prefix, separator, **options):
        dovecot, old = self.filled(prefix, separator, **options)
        self.assertEqual(self.migrate(dovecot), (0, "identical"), self.report)
        here, new = self.node.imap(USER), f"{prefix}New{separator}Deep"
        self.assertEqual(here.ok("NAMESPACE").parsed("NAMESPACE"), old.ok("NAMESPACE").parsed("NAMESPACE"))
        for command in (
            *(f'LIST "" "{it}"' for it in ("", "*", "%", f"{prefix}%", f"{prefix}Bills{separator}%", "inbox")),
            f'LIST "{prefix}Bills{separator}" *',
            f'LIST "" "{prefix}B*" RETURN (CHILDREN STATUS (MESSAGES UIDVALIDITY))',
            'LSUB "" *',
            f'STATUS "{self.names[2]}" (MESSAGES UIDVALIDITY)',
            "STATUS Sent (MESSAGES)",
            f'CREATE "{prefix}New"',
            f'CREATE "{new}"',
            "SELECT INBOX",
            f'COPY 1 "{new}"',
            f'RENAME "{prefix}New" "{prefix}Old"',
            f'STATUS "{prefix}Old{separator}Deep" (MESSAGES)',
            f'DELETE "{self.names[2]}"',
            f'UNSUBSCRIBE "{self.names[2]}"',
            'LIST "" *',
            'LSUB "" *',
        ):
            self.assertEqual(said(here, command), said(old, command), command)

    def test_a_prefix_under_inbox_is_served_as_dovecot_served_it(self):
        self.assert_served_alike("INBOX.", ".")

    def test_so_is_another_prefix(self):
        self.assert_served_alike("Mail/", "/", location="sdbox:~/mail")

    def test_so_is_a_dot_without_a_prefix(self):
        self.assert_served_alike("", ".")

    def test_files_and_imap_give_the_same_folders_and_apps_download_nothing_either_way(self):
        (dovecot, _), apps = self.filled("INBOX.", "."), Apps(self, USER)
        self.assertEqual(apps.sync(dovecot.address), [5, 5])
        self.migrate(self.maildir(dovecot), "--prefix", "INBOX.", "--separator", ".")
        self.assertEqual(apps.sync(self.node.entry["imap"]), [0, 0])
        for source in (dovecot, self.maildir(dovecot)):
            self.assertEqual(self.migrate(source), (0, "identical"))
            self.assertEqual([self.report[it] for it in ("copied", "deleted_folders")], [0, 0])
            self.assertEqual(apps.sync(self.node.entry["imap"]), [0, 0])
        back = self.dovecot(separator=".", namespace="prefix = INBOX.")
        self.assertIn('prefix "INBOX." and separator \'.\'', self.export(back))
        self.assertEqual(apps.sync(back.address), [0, 0])

    def test_a_pass_after_the_cut_over_renames_no_folder_under_apps_and_scripts(self):
        dovecot, _ = self.filled("", ".")
        self.assertEqual(self.migrate(dovecot, "--final"), (0, "identical"))
        self.cluster.command("user namespace", USER, "--separator", "/")
        ManageSieve(self.node, USER).install('require "fileinto"; fileinto "Bills/2026";')
        self.assertEqual(self.migrate(dovecot), (0, "identical"), self.report)
        self.node.lmtp().deliver(USER, mail.message("filtered"))
        self.assertEqual(len(self.node.imap(USER).bodies("Bills/2026")), 2)

    def test_an_exclusion_and_a_script_name_folders_as_the_source_did(self):
        dovecot, _ = self.filled("INBOX.", ".")
        for excluded in ("INBOX.Bills", "INBOX/Bills", "Bills"):
            self.migrate(dovecot, "--exclude", excluded)
            self.assertEqual(self.report["folders"], 3)
        self.migrate(dovecot)
        ManageSieve(self.node, USER).install(
            'require ["fileinto", "mailbox"]; fileinto "Sent";'
            'if mailboxexists "INBOX.Bills.2026" { fileinto "INBOX.Bills.2026"; fileinto :create "INBOX.A.B"; }'
        )
        self.node.lmtp().deliver(USER, mail.message("filtered"))
        here = self.node.imap(USER)
        counts = [len(here.bodies(it)) for it in ("INBOX", "INBOX.Sent", "INBOX.Bills.2026", "INBOX.A.B")]
        self.assertEqual(counts, [1, 2, 2, 1])

    def test_a_name_that_cannot_be_kept_is_reported_and_its_mail_comes(self):
        dovecot, old = self.filled("", ".", location="sdbox:~/mail")
        old.ok("CREATE Gru&Awg-sse")
        old.ok("APPEND Gru&Awg-sse", mail.message("decomposed"))
        self.assertEqual(self.migrate(dovecot), (0, "renumbered"))
        self.assertEqual(len(self.node.imap(USER).bodies("Gr&APw-sse")), 1)

        maildir = self.folder / "odd"
        for folder in ("", ".A&AAk-B..C"):
            (maildir / folder / "cur").mkdir(parents=True)
            (maildir / folder / "cur/a:2,").write_bytes(mail.message(folder))
        for verb, *more in (("user delete",), ("user add", "--password", "new")):
            self.cluster.command(verb, USER, *more)
        self.assertEqual(self.migrate(maildir), (0, "renumbered"))
        self.assertEqual(len(self.node.imap(USER, "new").bodies("A_B/_/C")), 1)


class Restoring(ArchiveCase):
    def test_a_change_ends_sessions_and_a_deleted_account_is_restored_with_its_namespace(self):
        node = self.start(databases=1, users=1).nodes[0]
        before = node.imap(USER)
        before.ok("CREATE A/B")
        self.cluster.command("user namespace", USER, "--prefix", "INBOX\\", "--separator", "\\")
        before.socket.sendall(b"a DELETE A/B\r\n")
        self.assertRegex(before.input.read(), rb"^(\* OK Still working\r\n)*\* BYE")
        then = moment()
        self.cluster.command("user delete", USER)
        result = self.cluster.command("user restore", USER, "--at", then)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertIn(("INBOX\\A\\B", b"\\"), said(node.imap(USER), 'LIST "" *')[1])
