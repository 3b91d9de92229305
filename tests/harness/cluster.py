"""Starts `candor dev`, talks to its admin API, and does harm to its nodes."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from . import proofs
from .imap import Imap
from .lmtp import Lmtp
from .system import ProcessId, claim_ports, is_running, process_state, wait_until

CANDOR = os.environ.get("CANDOR") or str(Path(__file__).parents[2] / "target/release/candor")
PASSWORD = "correct-horse"
# For a line about something that has already happened.
LOG_SECONDS = 10


def address(number):
    return f"user{number}@example.test"


def candor(*arguments, seconds=60, **options):
    command = [CANDOR, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=seconds, **options)


class Node:
    def __init__(self, entry, folder, token):
        self.entry = entry
        self.id = entry["id"]
        self.pid = entry["pid"]
        self.data = Path(entry["data_dir"])
        self.log = folder / f"node{self.id}-restarted.log"
        self.token = token
        self.process = None
        self.signalled_at = None
        self.up = True

    @property
    def pid(self) -> ProcessId | None:
        return self._pid

    @pid.setter
    def pid(self, pid: int | None) -> None:
        self._pid = pid if pid is None or isinstance(pid, ProcessId) else ProcessId(pid)

    def lmtp(self, **options):
        return Lmtp(self.entry["lmtp"], **options)

    def imap(self, user=None, password=PASSWORD, **options):
        session = Imap(self.entry["imap"], **options)
        if user:
            session.ok(f'LOGIN "{user}" "{password}"')
        return session

    def http(self, method, path, authorization=None, body=None):
        connection = http.client.HTTPConnection(self.entry["admin"], timeout=120)
        try:
            headers = {"Authorization": authorization} if authorization else {}
            if body is not None:
                headers["Content-Type"], body = "application/json", json.dumps(body)
            connection.request(method, path, body, headers)
            reply = connection.getresponse()
            return reply.status, reply.read()
        finally:
            connection.close()

    def admin(self, method, path, request=None):
        code, body = self.http(method, path, f"Bearer {self.token}", request)
        assert 200 <= code < 300, f"{method} {path} on node {self.id}: {code} {body}"
        return json.loads(body) if body else None

    def status(self):
        return self.admin("GET", "/v1/status")

    def copies(self):
        """The status of this node's own copies, by database."""
        databases = self.status()["databases"]
        return {d["id"]: c for d in databases for c in d["copies"] if c["node"] == self.id}

    def count(self, counter):
        return sum(copy[counter] for copy in self.copies().values())

    def fault(self, action, **fields):
        if faults := proofs.faults_ordered_by(action, fields):
            proofs.note(self, f"{action} {fields} on node {self.id}", faults, self.faults_struck())
        elif action == "clear":
            proofs.await_before_ending(lambda order: order.injector is self)
        self.admin("POST", "/v1/faults", {"action": action, **fields})

    def faults_struck(self):
        return self.admin("GET", "/v1/faults")["effective"]

    def prove_faults(self):
        """Before the node stops, since its ledger ends with it."""
        if proofs.is_awaited(self) and process_state(self.pid)[0] != "T":
            with contextlib.suppress(OSError):
                proofs.settle(self, self.faults_struck())

    def await_faults(self):
        """Until each fault that was ordered for this node has struck."""
        wait_until(lambda: self.prove_faults() or not proofs.is_awaited(self), f"the faults of node {self.id} to strike")

    def lies_under(self, node):
        return node is self

    def await_faults_before_death(self):
        """The faults that were ordered for this node or its disks need it alive. A paused node can meet none."""
        if process_state(self.pid)[0] not in "TZX":
            proofs.await_before_ending(lambda order: order.injector.lies_under(self))

    def ledger(self):
        """What the faulty block layer did, and what of it is still wrong on the disk."""
        return self.admin("GET", "/v1/faults?list=1")

    def set_repair(self, **settings):
        self.admin("PUT", "/v1/repair", settings)

    def logged(self):
        logs = (self.data.parent / "log", self.log)
        return "".join(log.read_text() for log in logs if log.exists())

    def await_logged(self, pattern, times=1, is_restarted=False):
        """See `await_logged`, below."""
        return await_logged([self], pattern, times, is_restarted)

    def answers(self):
        try:
            return self.http("GET", "/healthz")[0] == 200
        except OSError:
            return False

    def signal(self, number):
        assert is_running(self.pid), f"node {self.id} died by itself"
        self.prove_faults()
        self.signalled_at = time.monotonic()
        os.kill(self.pid, number)

    def kill(self):
        self.await_faults_before_death()
        self.kill_at_once()

    def kill_at_once(self):
        self.signal(signal.SIGKILL)
        self.await_death()

    def await_death(self):
        self.up = False
        wait_until(lambda: not is_running(self.pid), f"node {self.id} to end")
        if self.process:
            self.process.wait()

    def pause(self):
        self.up = False
        self.signal(signal.SIGSTOP)
        wait_until(lambda: process_state(self.pid)[0] == "T", f"node {self.id} to stop")

    def resume(self):
        self.signal(signal.SIGCONT)
        self.up = True

    def start(self):
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(self.entry["command"], stdout=log, stderr=log)
        self.pid = self.process.pid
        wait_until(lambda: self.answers() or self.process.poll() is not None, f"node {self.id}")
        assert self.process.poll() is None, f"node {self.id}: {self.log.read_text()[-1000:]}"
        self.up = True

    def copy_disk(self, target):
        subprocess.run(["cp", "-a", "--sparse=always", self.data, target], check=True)
        return target

    def empty_stand_in(self):
        """Takes away the log that the stopped node may have saved as an active, or for a passive that was late."""
        shutil.rmtree(self.data / "stand-in", ignore_errors=True)

    def forget_saved_commits(self):
        """Takes away the commit positions and the log that the stopped node has saved as a third party."""
        self.empty_stand_in()
        shutil.rmtree(self.data / "commits", ignore_errors=True)
        for name in ("commits-a", "commits-b"):
            (self.data / name).unlink(missing_ok=True)

    def replace_disk(self, source=None):
        """Puts `source`, or nothing, in place of the data folder."""
        assert not is_running(self.pid)
        shutil.rmtree(self.data)
        if source:
            source.rename(self.data)
        else:
            self.data.mkdir()

    def files(self, word):
        """The stored files with `word` in their name, by relative path."""
        found = (path for path in self.data.rglob(f"*{word}*") if path.is_file())
        return {path.relative_to(self.data): path for path in found}


def kill_together(nodes):
    """All are paused first, so that none outlives another and begins a failover."""
    nodes = list(nodes)
    for step in (Node.await_faults_before_death, Node.pause, Node.kill_at_once):
        for node in nodes:
            step(node)


def await_logged(nodes, pattern, times=1, is_restarted=False):
    """Returns all matches in the nodes' logs, once there are so many. A line can come after the reply that it explains.

    With `is_restarted`, only the processes that `Node.start` has started count.
    """
    nodes = list(nodes)

    def matches():
        found = re.findall(pattern, "".join(it.log.read_text() if is_restarted else it.logged() for it in nodes))
        return found if len(found) >= times else None

    return wait_until(matches, f"{times} of {pattern!r} in the logs of nodes {[it.id for it in nodes]}", LOG_SECONDS)


class Cluster:
    def __init__(self, folder, **options):
        self.folder = folder
        self.dir = folder / "cluster"
        self.base_port = claim_ports(max(39, 7 * options.get("nodes", 3) + 1))
        self.options = {"users": 60, "password": PASSWORD, **options}
        self.process = None
        self.nodes = []

    def start(self):
        """Returns how many seconds it took until `ready`."""
        command = [CANDOR, "dev", "--dir", self.dir, "--base-port", str(self.base_port)]
        for name, value in self.options.items():
            command += ["--" + name.replace("_", "-")] + [str(value)] * (value is not True)
        output = self.folder / "dev-output.log"
        started = time.monotonic()
        with open(output, "wb") as out, open(self.folder / "dev.log", "ab") as log:
            self.process = subprocess.Popen(command, stdout=out, stderr=log)

        def ready():
            assert self.process.poll() is None, (self.folder / "dev.log").read_text()[-1000:]
            return any(line.startswith("ready") for line in output.read_text().splitlines())

        wait_until(ready, "the ready line")
        seconds = time.monotonic() - started
        self.description = json.loads((self.dir / "cluster.json").read_text())
        token = self.description["admin_token"]
        self.nodes = [Node(entry, self.folder, token) for entry in self.description["nodes"]]
        return seconds

    def stop(self, number=signal.SIGTERM):
        for node in self.nodes:
            node.prove_faults()
        self.process.send_signal(number)
        return self.process.wait(30)

    def destroy(self):
        for node in self.nodes:
            if is_running(node.pid):
                node.kill_at_once()
        if self.process and self.process.poll() is None:
            self.stop()

    def node(self, id):
        return next(node for node in self.nodes if node.id == id)

    def others(self, victim):
        return [node for node in self.nodes if node is not victim]

    def living(self):
        return next(node for node in self.nodes if node.up)

    def databases(self):
        return {database["id"]: database for database in self.living().status()["databases"]}

    def active_on(self, node):
        return {id for id, database in self.databases().items() if database["active"] == node.id}

    def database_of(self, user):
        return self.living().admin("GET", f"/v1/users/{user}")["database"]

    def one_user_per_database(self):
        users, wanted = {}, len(self.databases())
        for user in map(address, range(self.options["users"])):
            users.setdefault(self.database_of(user), user)
            if len(users) == wanted:
                return users
        raise AssertionError(f"only the databases {sorted(users)} have users")

    def command(self, verb, *arguments, **options):
        """Runs an operator's command, such as `candor status`, against this cluster."""
        return candor(*verb.split(), "--dir", self.dir, *arguments, **options)

    def confirm_accounts(self):
        """Ends the wait after a forcing or a restore, also that of the scripts, once every database answers."""

        def give_word(verb):
            nonlocal result
            result = self.command(verb, "--all")
            # Release 0.5.0 restrains no script.
            return result.returncode == 0 or ("scripts" in verb and "404" in result.stderr)

        result = None
        for verb in ("database confirm-accounts", "database allow-scripts"):
            wait_until(lambda verb=verb: give_word(verb), lambda: f"the operator's word to be taken: {result}")

    def switch_over(self, database, node):
        result = self.command("switchover", database, "--to", node.id)
        assert result.returncode == 0, f"switchover of {database} to {node.id}: {result.stderr}"
        wait_until(lambda: database in self.active_on(node), f"{database} on node {node.id}", 10)

    def wait_healthy(self):
        def healthy():
            return all(
                database["state"] == "online"
                and [copy["state"] for copy in database["copies"]] == ["healthy"] * 3
                for database in self.databases().values()
            )

        wait_until(healthy, lambda: f"healthy copies:\n{self.summary()}")

    def summary(self):
        return "\n".join(
            f"database {id}: {database['state']}, epoch {database['epoch']}, "
            f"active {database['active']}, "
            f"{[(copy['node'], copy['state'], copy['lag_bytes']) for copy in database['copies']]}"
            for id, database in self.databases().items()
        )

    def checkpoint(self):
        for id in self.databases():
            self.living().admin("POST", f"/v1/databases/{id}/checkpoint")

    def incidents(self):
        return self.living().admin("GET", "/v1/incidents?limit=10000")["incidents"]

    def quarantine(self):
        return self.living().admin("GET", "/v1/quarantine")

    def verify(self, database):
        return self.living().admin("POST", f"/v1/databases/{database}/verify")
