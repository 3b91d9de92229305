"""Mail that only a legal hold keeps comes back once, however many put-backs run at the same time."""

import contextlib

from harness import mail
from harness.cluster import Node
from harness.syncing.shuffler import multiappend
from harness.system import in_parallel
from test_put_back import ANN, SetAsideCase

KEPT = [mail.message(f"kept {number}", 300) for number in range(100)]


class HeldMail(SetAsideCase):
    def save_and_delete_mail(self) -> None:
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            session.ok("CREATE Gone")
            session.ok(multiappend("Gone", KEPT))
            session.ok("DELETE Gone")

    def test_put_backs_through_several_nodes_at_once_double_none(self) -> None:
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.succeed("hold place", ANN)
        self.lose_and_force(self.save_and_delete_mail)
        path = "/v1/databases/0/set-aside"
        [copy] = self.cluster.living().admin("GET", path)["copies"]

        def put_back(node: Node) -> None:
            node.admin("POST", path, {"copy": copy})

        in_parallel(put_back, self.cluster.nodes)
        self.succeed("database put-back", 0)
        maildir = self.folder / "kept"
        self.succeed("hold export", ANN, maildir)
        exported = [it.read_bytes() for it in maildir.rglob("cur/*")]
        self.assertEqual(len(exported), len(KEPT))
        self.assertEqual(set(exported), set(KEPT))
