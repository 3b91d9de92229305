"""Random orders are undone by a forcing or a restore, and an operator does just what `database undone` prints.

No confirmed message may vanish or bounce, and none may be seen by anyone but the person for whom it came.
For other histories: CANDOR_TEST_SEED=7 CANDOR_TEST_ROUNDS=10 tests/run test_following_the_list
"""

import contextlib
import os
import re
import shlex
import shutil

from harness import forcing, mail
from harness.accounts import AccountSteps
from harness.archive import ArchiveCase, Folder, moment
from harness.case import ClusterCase
from harness.lmtp import LmtpError
from harness.people import People

SEED = int(os.environ.get("CANDOR_TEST_SEED", 0))
ROUNDS = int(os.environ.get("CANDOR_TEST_ROUNDS", 2))
DATABASES = 3
ADDRESSES = [f"desk{it}@example.test" for it in range(8)]
KEPT_ORDERS, UNDONE_ORDERS = 8, 14


class Operator(AccountSteps):
    confirms_accounts = False

    def play(self, seed, undo):
        """`undo` gives some orders, and takes the cluster back to before them."""
        self.start(databases=DATABASES, users=0).wait_healthy()
        self.people, self.sent = People(self, ADDRESSES, 1000 * SEED + seed), 0
        self.addCleanup(lambda: print(*self.people.story, sep="\n"))
        for _ in range(ROUNDS):
            self.people.give_orders(KEPT_ORDERS)
            self.send_to_all()
            self.people.story.append("-- the next orders are undone")
            undo(lambda: self.people.give_orders(UNDONE_ORDERS))
            self.send_to_all(may_wait=True)
            self.check_logins(may_wait=True)
            self.follow_the_list()
            self.send_to_all()
            self.check_logins()
            self.check_holds()

    def send_to_all(self, may_wait=False):
        for address in ADDRESSES:
            holder, self.sent = self.people.holders.get(address), self.sent + 1
            subject, code = f"number {self.sent} for {holder and holder.number}", "250"
            with contextlib.closing(self.cluster.living().lmtp()) as lmtp:
                try:
                    lmtp.deliver(address, mail.message(subject))
                except LmtpError as error:
                    code = str(error)[:3]
            # The alias of a lost account waits for good, if another account has been added in its place.
            self.assertIn(code, ["250"] + ["451"] * may_wait if holder else ["550", "451"], address)
            if code == "250" and not holder.discards:
                holder.subjects.add(subject)

    def follow_the_list(self):
        printed = self.order("database undone")
        self.people.story += ["-- the list:", printed]
        for line in re.findall(r"(?m)^    candor (.*)$", printed):
            words = shlex.split(line)
            if words[:2] in (["user", "add"], ["user", "passwd"]):
                words += ["--password", self.people.holders[words[2]].password]
            self.people.story.append(self.order(" ".join(words[:2]), *words[2:]) + line)
            if words[0] != "database" and self.people.dice.random() < 0.2:
                self.send_to_all(may_wait=True)
        self.assertIn("No database awaits", self.order("database undone"))

    def check_logins(self, may_wait=False):
        for person in self.people.everyone:
            is_living = person in self.people.living()
            for password in person.passwords[: -1 if is_living else None]:
                self.assertNotIn(self.login_result(person.name, password), ("OK", "CONTACTADMIN"), person)
            result = self.login_result(person.name, person.password)
            if not is_living or (may_wait and result == "UNAVAILABLE"):
                continue
            if person.is_suspended:
                self.assertEqual(result, "CONTACTADMIN", person)
                if may_wait:
                    continue
            elif result == "CONTACTADMIN":
                # What lifts an order is not on the list.
                self.assertTrue(any(it.startswith("user resume") for it in self.people.story), person)
            if result == "CONTACTADMIN":
                self.order("user resume", person.name)
                person.is_suspended = False
            else:
                self.assertEqual(result, "OK", person)
            self.check_mail(person)

    def check_mail(self, person):
        with contextlib.closing(self.cluster.living().imap(person.name, person.password)) as session:
            subjects = {re.search(rb"number \d+ for \w+", it)[0].decode() for it in session.bodies().values()}
        self.assertEqual(person.subjects - subjects, set(), f"lost by {person}")
        self.assertEqual([it for it in subjects if not it.endswith(f" for {person.number}")], [], f"read by {person}")

    def check_holds(self):
        for person in self.people.living():
            is_held = bool(self.cluster.living().admin("GET", f"/v1/users/{person.name}/hold")["since_unix_seconds"])
            self.assertTrue(is_held or not person.is_held, person)
            person.is_held = is_held


class Forced(Operator, ClusterCase):
    uses_etcd = True

    def force_some(self, orders):
        cluster, dice = self.cluster, self.people.dice
        forced = sorted(dice.sample(range(DATABASES), dice.randint(1, DATABASES)))
        self.people.story.append(f"-- in databases {forced}")
        # A node keeps only a few.
        for entry in cluster.dir.glob("node*/data/set-aside/*"):
            shutil.rmtree(entry)
        forcing.undo(cluster, forced, orders, self.folder)

    def test_first_history(self):
        self.play(1, self.force_some)

    def test_second_history(self):
        self.play(2, self.force_some)

    def test_third_history(self):
        self.play(3, self.force_some)


class Restored(Operator, ArchiveCase):
    def restore_all(self, orders):
        self.flush()
        before = moment()
        orders()
        self.flush()
        self.cluster.destroy()
        own = Folder(self, f"archive-{self.sent}")
        self.cluster = self.restore(f"restored-{self.sent}", "--at", before, archive=own.url, archive_key=self.key)
        self.archive = own

    def test_first_history(self):
        self.play(4, self.restore_all)

    def test_second_history(self):
        self.play(5, self.restore_all)
