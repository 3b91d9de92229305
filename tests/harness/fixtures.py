"""Clusters that an earlier release wrote, and what its clients saw there. See fixtures/README.md."""

import contextlib
import json
import lzma
import socket
import subprocess
import tarfile
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from . import mail
from .cluster import CANDOR, PASSWORD, Cluster, Node
from .etcd import Etcd
from .imap import Imap
from .moving import names
from .namespace import CLONE_NEWNET, CLONE_NEWNS, Namespace, call, gain_privileges
from .pop3 import Pop3
from .retention import kept_mail
from .sieve import ManageSieve

FIXTURES = Path(__file__).parents[1] / "fixtures"
# Configs, data folders and etcd all name this path, so each fixture is mounted there.
HOME = Path("/var/mail")
BASE_PORT = 11000
ARCHIVE_URL = f"file://{HOME}/archive"
ARCHIVE_KEY = HOME / "archive.key"
CLONE_NEWUTS = 0x04000000
UNAVAILABLE = "unavailable"
WITHDRAWN_ID, INDEXED_ID = "<bait@client.test>", "<cold@client.test>"


def enter(folder: Path) -> None:
    """Gives this process a network and a host name of its own, and `folder` at HOME."""
    folder.mkdir()
    gain_privileges(CLONE_NEWNS)
    call("unshare", CLONE_NEWNS | CLONE_NEWNET | CLONE_NEWUTS)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "--bind", folder, HOME], check=True)
    socket.sethostname("mail.example.test")
    Namespace().run("ip link set lo up")


def unpack(name: str) -> dict[str, Any]:
    """Fills HOME, and returns what the clients saw."""
    with tarfile.open(FIXTURES / f"{name}.tar.xz") as files:
        for member in files:
            member.uid = member.gid = 0
            files.extract(member, HOME)
    with lzma.open(FIXTURES / f"{name}.json.xz") as seen:
        return json.load(seen)


def new_cluster(**options: object) -> Cluster:
    cluster = Cluster(HOME, users=1, archive=ARCHIVE_URL, **options)
    cluster.base_port = BASE_PORT
    return cluster


def new_etcd() -> Etcd:
    return Etcd(HOME, SimpleNamespace(address="127.0.0.1", namespace=Namespace()))


def load_configs(cluster: Cluster) -> None:
    """As on real hosts: nothing rewrites the earlier release's configs. No node is started."""
    description = json.loads((cluster.dir / "cluster.json").read_text())
    for entry in description["nodes"]:
        entry["command"][0] = CANDOR
        cluster.nodes.append(Node(entry, HOME, description["admin_token"]))
    for node in cluster.nodes:
        node.pid = 0


def start_from_configs(cluster: Cluster) -> None:
    load_configs(cluster)
    for node in cluster.nodes:
        node.start()


def folder_state(session: Imap, name: str) -> dict[str, Any] | str:
    opened = session.run(f'EXAMINE "{name}" (CONDSTORE)')
    if opened.text.startswith("[UNAVAILABLE]"):
        return UNAVAILABLE
    state: dict[str, Any] = {
        code: int(opened.code(code)[0]) for code in ("UIDVALIDITY", "UIDNEXT", "HIGHESTMODSEQ")
    }
    state["keywords"] = sorted(opened.parsed("FLAGS")[0][1])
    state["status"] = session.status(f'"{name}"', "MESSAGES UNSEEN DELETED SIZE")
    items = "FLAGS INTERNALDATE MODSEQ RFC822.SIZE ENVELOPE BODYSTRUCTURE BODY.PEEK[]"
    state["messages"] = {
        it["UID"]: {
            "flags": sorted(set(it["FLAGS"]) - {"\\Recent"}),
            "date": it["INTERNALDATE"].decode(),
            "modseq": int(it["MODSEQ"][0]),
            "size": int(it["RFC822.SIZE"]),
            "bytes": mail.digest(it["BODY[]"]),
            "structure": mail.digest(repr([it["ENVELOPE"], it["BODYSTRUCTURE"]]).encode()),
        }
        for it in session.ok(f"UID FETCH 1:* ({items})").fetched()
    }
    # UIDs that a restart skips lie beyond UIDNEXT.
    uids = f"1:{max(1, state['UIDNEXT'] - 1)}"
    since = session.ok(f"UID FETCH {uids} UID (CHANGEDSINCE 1 VANISHED)").parsed("VANISHED")
    state["vanished"] = [line[-1] for line in since if state["UIDNEXT"] > 1]
    return state


def account_state(node: Node, user: str) -> dict[str, Any]:
    """All that IMAP and ManageSieve show of an account."""
    with contextlib.closing(node.imap(user, PASSWORD)) as session:
        session.ok("ENABLE QRESYNC")
        listed = {name: attributes for name, _, attributes in names(session, "LIST")}
        state = {
            "listed": {name: sorted(it - {"\\Marked", "\\Unmarked"}) for name, it in listed.items()},
            "subscribed": sorted(name for name, _, _ in names(session, "LSUB")),
            "quota": [it[2:] for it in session.ok("GETQUOTAROOT INBOX").parsed("QUOTA")],
            "folders": {
                name: folder_state(session, name)
                for name, attributes in listed.items()
                if not attributes & {"\\Noselect", "\\NonExistent"}
            },
        }
    sieve = ManageSieve(node, user)
    scripts = sorted(sieve.ok("LISTSCRIPTS").splitlines()[:-1])
    state["scripts"] = {
        line: sieve.ok(f"GETSCRIPT {line.split()[0]}").splitlines()[1:-1] for line in scripts
    }
    sieve.ok("LOGOUT")
    return state


def searches(node: Node, user: str) -> list[list[str]]:
    """The answers to commands that summaries serve."""
    commands = ('SEARCH SUBJECT "pic 19"', 'SEARCH TEXT "topic 28"', "SORT (SUBJECT) UTF-8 ALL")
    with contextlib.closing(node.imap(user, PASSWORD)) as session:
        session.ok("EXAMINE INBOX")
        return [[it.decode() for it in session.ok(f"UID {command}").untagged] for command in commands]


def names_and_holds(cluster: Cluster, users: list[str]) -> dict[str, Any]:
    """What the operator has set up, the held mail, and the ids by which apps know each INBOX."""
    node = cluster.living()
    state: dict[str, Any] = {verb: cluster.command(verb).stdout for verb in ("alias list", "expiry")}
    state["tokens"] = sorted([it["name"], it["role"]] for it in node.admin("GET", "/v1/tokens")["tokens"])
    state["kept"] = [[name, mail.digest(it)] for name, it in kept_mail(cluster, HOME, "held@example.test")]
    for user in users:
        with contextlib.closing(node.imap(user)) as session, contextlib.closing(Pop3(node.entry["pop3"], user)) as pop3:
            session.ok("EXAMINE INBOX")
            commands = ("STATUS INBOX (MAILBOXID)", "UID FETCH 1:* (EMAILID SAVEDATE)")
            state[user] = [repr(pop3.listing("UIDL"))]
            state[user] += [it.decode() for line in commands for it in session.ok(line).untagged]
    return state


def hosting(cluster: Cluster) -> dict[str, Any]:
    """The sites, the domain and its token, and what a search by Message-ID finds."""
    node = cluster.living()
    found = [cluster.command("message find --all --json", "--message-id", it) for it in (WITHDRAWN_ID, INDEXED_ID)]
    return {
        "sites": {it["name"]: it["nodes"] for it in node.status()["sites"]},
        "domain": node.admin("GET", "/v1/domains/example.test"),
        "tokens": [[it["name"], it["role"], it["domain"]] for it in node.admin("GET", "/v1/tokens")["tokens"]],
        "found": [[json.loads(line) for line in it.stdout.splitlines()] for it in found],
    }
