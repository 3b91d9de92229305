"""Places to archive to, and the base class of the tests that do."""

import contextlib
import datetime
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path
from unittest import mock

from . import mail
from .case import ClusterCase
from .cluster import Cluster, address, candor
from .disk import LOG_BYTES
from .system import claim_ports, connect, in_parallel, wait_until

S3_SERVER = Path(__file__).parents[2] / "target/tools/bin/s3s-fs"


class Folder:
    def __init__(self, case, name="archive"):
        self.path = case.folder / name
        self.url = f"file://{self.path}"

    def objects(self, word=""):
        return sorted(path for path in self.path.rglob("*") if path.is_file() and word in str(path))

    def cut_off(self):
        self.path.rename(self.path.with_name(f"{self.path.name}-away"))

    def reconnect(self):
        self.path.with_name(f"{self.path.name}-away").rename(self.path)


class S3(Folder):
    """A real server in its own process. Cut off, it hangs."""

    def __init__(self, case, name="archive"):
        root = case.folder / name
        prefix, variable_prefix = ("cluster-1", "") if name == "archive" else (name, f"CANDOR_{name.upper()}_")
        self.path, self.url, self.port = root / "mail" / prefix, f"s3://mail/{prefix}", claim_ports(1)
        (root / "mail").mkdir(parents=True)
        assert S3_SERVER.exists(), "run scripts/install-s3-server"
        command = [S3_SERVER, "--host", "127.0.0.1", "--port", str(self.port), root]
        command += ["--access-key", "test", "--secret-key", "test-secret"]
        with open(case.folder / "s3.log", "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        case.addCleanup(self.process.wait)
        case.addCleanup(self.process.kill)
        variables = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret"}
        variables["AWS_ENDPOINT"] = f"http://127.0.0.1:{self.port}"
        case.enterContext(mock.patch.dict(os.environ, {variable_prefix + key: it for key, it in variables.items()}))
        wait_until(self.listens, "the S3 server")

    def listens(self):
        with contextlib.suppress(OSError), connect(f"127.0.0.1:{self.port}", 1):
            return True

    def cut_off(self):
        self.process.send_signal(signal.SIGSTOP)

    def reconnect(self):
        self.process.send_signal(signal.SIGCONT)


def moment():
    """A time for --at, well apart from what happens before and after."""
    time.sleep(1)
    now = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(0.2)
    return now


class ArchiveCase(ClusterCase):
    place = Folder

    def setUp(self):
        super().setUp()
        self.archive = self.place(self)
        self.addCleanup(shutil.rmtree, self.folder / "archive", ignore_errors=True)
        self.key = self.folder / "archive.key"
        self.key.write_text(os.urandom(32).hex() + "\n")
        self.sent = 0

    def start(self, **options):
        options = {"databases": 2, "users": 6, **options}
        return super().start(archive=self.archive.url, archive_key=self.key, **options)

    def users(self):
        return [address(number) for number in range(self.cluster.options["users"])]

    def deliver(self, users, count=1, size=3000, cluster=None):
        with contextlib.closing((cluster or self.cluster).living().lmtp()) as session:
            for user in list(users) * count:
                self.sent += 1
                session.deliver(user, mail.message(f"mail-{self.sent}", size))

    def wrap_log(self, user):
        self.deliver([user], LOG_BYTES // 4_000_000 + 2, 4_000_000)

    def flush(self, cluster=None):
        (cluster or self.cluster).living().admin("POST", "/v1/archive/flush")

    def flush_and_let_log_go(self) -> None:
        """Afterwards, only the archive has the log that is older than the ring."""
        self.flush()

        def is_any_kept() -> bool:
            databases = self.cluster.living().status()["databases"]
            return any(copy["kept_log_bytes"] for it in databases for copy in it["copies"])

        wait_until(lambda: not is_any_kept(), "the kept log to go")

    def mailbox(self, user, cluster=None):
        """By folder and UID: the flags, the date and a digest of the bytes."""
        with contextlib.closing((cluster or self.cluster).living().imap(user)) as session:
            folders = {}
            for *_, name in session.ok('LIST "" *').parsed("LIST"):
                name = name if isinstance(name, str) else name.decode()
                session.ok(f'EXAMINE "{name}"')
                fetched = session.ok("UID FETCH 1:* (FLAGS INTERNALDATE BODY.PEEK[])").fetched()
                folders[name] = {
                    int(it["UID"]): (
                        sorted(set(it["FLAGS"]) - {"\\Recent"}),
                        it["INTERNALDATE"],
                        mail.digest(it["BODY[]"]),
                    )
                    for it in fetched
                }
            return folders

    def all_mail(self, cluster=None):
        return in_parallel(lambda user: self.mailbox(user, cluster), self.users())

    def try_restore(self, name, *arguments):
        (self.folder / name).mkdir(exist_ok=True)
        self.addCleanup(shutil.rmtree, self.folder / name / "cluster", ignore_errors=True)
        target = self.folder / name / "cluster"
        return candor("restore", "--from", self.archive.url, "--dir", target, *arguments, seconds=300)

    def restore(self, name, *arguments, **options):
        """Returns the new cluster, running."""
        result = self.try_restore(name, "--archive-key", self.key, *arguments)
        self.assertEqual(result.returncode, 0, result.stderr)
        restored = Cluster(self.folder / name, users=self.cluster.options["users"], **options)
        self.addCleanup(restored.destroy)
        restored.start()
        self.end_doubt(restored)
        return restored
