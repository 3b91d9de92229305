"""`candor database put-back` from an entry that is damaged, and through two nodes at once."""

import contextlib
from pathlib import Path

from harness import mail
from harness.cluster import Node
from harness.disk import PAGE_BYTES
from harness.system import in_parallel
from test_put_back import ANN, SetAsideCase

# The two pages of free space, and the roots of the drafts, the graveyard and the quarantine list.
PAGES_WITHOUT_MAIL = (0, 1, 2, 5, 6)
DIRECTORY_PAGE, RECEIPTS_PAGE = 3, 4


class DamagedEntries(SetAsideCase):
    def setUp(self) -> None:
        super().setUp()
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.lost: list[bytes] = []

    def lose_mail(self, count: int = 1, is_in_pages: bool = False) -> Path:
        def work() -> None:
            self.lost.extend(self.deliver(ANN, f"lost {number}") for number in range(count))
            if is_in_pages:
                self.cluster.checkpoint()

        [entry] = self.lose_and_force(work).data.glob("set-aside/*-diverged")
        return entry

    def tear_pages(self, pages: tuple[int, ...]) -> None:
        """The older log goes too, or the pages would be rebuilt from it."""
        entry = self.lose_mail(count=2, is_in_pages=True)
        with open(entry / "pages", "r+b") as file:
            for page in pages:
                file.seek(page * PAGE_BYTES + PAGE_BYTES // 2)
                file.write(b"torn" * 128)
        # This stops short of the last record, which shows that the log has no hole.
        first_mail = (entry / "log").read_bytes().index(self.lost[0].split(b"\r\n")[100])
        with open(entry / "log", "r+b") as file:
            file.write(bytes(first_mail))

    def assert_all_is_back_once(self) -> None:
        with contextlib.closing(self.cluster.living().imap(ANN)) as session:
            self.assertEqual([mail.without_trace(it) for it in session.bodies().values()], self.lost)

    def test_mail_comes_back_without_pages_that_hold_none(self) -> None:
        self.tear_pages(PAGES_WITHOUT_MAIL)
        self.succeed("database put-back", 0)
        self.assert_all_is_back_once()

    def test_without_the_receipts_it_comes_back_on_the_operators_word(self) -> None:
        """They hold the format level, which says whether the account's records of the parting are complete."""
        self.tear_pages((*PAGES_WITHOUT_MAIL, RECEIPTS_PAGE))
        done = self.cluster.command("database put-back", 0)
        self.assertEqual((done.returncode, "2 left out as undecided" in done.stdout), (1, True), done.stdout)
        self.succeed("database put-back", 0, "--with-undecided")
        self.assert_all_is_back_once()

    def test_a_lost_page_that_leads_to_mail_is_named(self) -> None:
        self.tear_pages((DIRECTORY_PAGE,))
        done = self.cluster.command("database put-back", 0)
        self.assertEqual((done.returncode, f"lacks page {DIRECTORY_PAGE}" in done.stdout), (1, True), done.stdout)

    def test_mail_that_only_the_entrys_twin_has_comes_back(self) -> None:
        entry = self.lose_mail()
        line = self.lost[0].split(b"\r\n")[100]
        self.assertIn(line, (entry / "twin").read_bytes())
        with open(entry / "log", "r+b") as file:
            file.truncate(file.read().index(line))
        with open(entry / "pages", "r+b") as file:
            if (offset := file.read().find(line)) >= 0:
                file.seek(offset)
                file.write(bytes(len(line)))
        self.succeed("database put-back", 0)
        self.assert_all_is_back_once()

    def test_runs_through_several_nodes_at_once_double_nothing(self) -> None:
        self.lose_mail(count=40)
        path = "/v1/databases/0/set-aside"
        [copy] = self.cluster.living().admin("GET", path)["copies"]

        def put_back(node: Node) -> None:
            node.admin("POST", path, {"copy": copy})

        in_parallel(put_back, self.cluster.nodes)
        self.succeed("database put-back", 0)
        self.assert_all_is_back_once()
