"""No message passes for a log record, and the secret that sees to it is neither shown nor misused."""

import base64
import ctypes
import os
import random
import re
import struct
from pathlib import Path

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address, candor

USER = address(0)
FIRST_RECORD_AT = 4096
EMPTY_RECORD_BYTES = 104


class Hash(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_128bits_withSeed
xxh3.restype, xxh3.argtypes = Hash, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]


def checksum(record):
    """By crates/storage/store/src/envelope.rs. It takes no secret."""
    format, seed = struct.unpack_from("<IQ", record, 20)
    digest = xxh3(record[16:], len(record) - 16, seed if format >= 3 else 0)
    return struct.pack("<QQ", digest.low, digest.high)


def forged_record(genuine, place):
    """An empty record for that place in the ring, which claims a commit far in the future."""
    position = place + (1 << 50)
    record = genuine[:40] + struct.pack("<IIQQ", EMPTY_RECORD_BYTES, 0, position, position)
    record += os.urandom(24) + bytes(8) + os.urandom(8)
    return checksum(record) + record[16:]


def hostile_message(genuine, log_end, dice):
    """The forgeries are in base64, which is stored decoded. Each guesses how far on it will lie."""
    noise = b""
    while len(noise) < 11_000:
        place = (log_end + len(noise) + dice.randrange(100, 1500)) & ~7
        noise += forged_record(genuine, place) + dice.randbytes(101)
    return b"Subject: photo\r\n\r\n" + base64.encodebytes(noise).replace(b"\n", b"\r\n")


def set_in_config(node, name, value):
    config = Path(node.entry["config"])
    text, count = re.subn(rf"(?m)^{name} = .*\n", f'{name} = "{value}"\n' if value else "", config.read_text())
    assert count == 1
    config.write_text(text)


class HostileBodies(ClusterCase):
    def test_forged_records_do_not_survive_a_restart_as_records(self):
        """The forger knows all that the ports tell, and has seen a record of the database too."""
        first = self.start(databases=1, users=1).nodes[0]
        self.cluster.wait_healthy()
        log = first.data / "db0/log"
        genuine = log.read_bytes()[FIRST_RECORD_AT:][:EMPTY_RECORD_BYTES]
        self.assertEqual(checksum(genuine), genuine[:16])
        lmtp, dice, sent = first.lmtp(), random.Random(0), []
        for _ in range(300):
            metrics = first.http("GET", "/metrics")[1].decode()
            log_end = int(re.search(r"copy_applied_bytes\{.*\} (\d+)", metrics)[1])
            sent.append(hostile_message(genuine, log_end, dice))
            lmtp.deliver(USER, sent[-1])
        self.cluster.checkpoint()

        ring = log.read_bytes()
        starts = [found.start() - 16 for found in re.finditer(re.escape(genuine[16:40]), ring)]
        aimed_well = [at for at in starts if struct.unpack_from("<Q", ring, at + 48)[0] == at + (1 << 50)]
        self.assertTrue(aimed_well, "no forgery lies in the place that it names")

        for node in self.cluster.nodes:
            node.kill()
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()
        self.assertEqual([mail.without_trace(body) for body in first.imap(USER).bodies().values()], sent)
        self.assertEqual(self.cluster.incidents(), [])
        self.assert_copies_identical()


class StorageSecret(ClusterCase):
    def setUp(self):
        super().setUp()
        self.first, _, self.last = self.start(databases=1, users=1).nodes
        self.first.lmtp().deliver(USER, mail.message("kept"))
        self.secret = re.search(r'storage_secret = "(\w{64})"', Path(self.last.entry["config"]).read_text())[1]

    def assert_mail_is_kept(self):
        self.cluster.wait_healthy()
        [body] = self.last.imap(USER).bodies().values()
        self.assertEqual(mail.without_trace(body), mail.message("kept"))
        self.assert_copies_identical()

    def test_a_wrong_or_missing_one_is_refused_and_changes_nothing(self):
        def contents():
            return {name: mail.digest(path.read_bytes()) for name, path in self.last.files("").items()}

        self.last.kill()
        before, config = contents(), Path(self.last.entry["config"])
        right = config.read_text()
        for wrong in ("0" * 64, None):
            set_in_config(self.last, "storage_secret", wrong)
            result = candor("node", "--config", config, seconds=20)
            self.assertGreater(result.returncode, 0)
            self.assertIn("storage_secret", result.stderr)
            self.assertEqual(contents(), before)
        config.write_text(right)
        self.last.start()
        self.assert_mail_is_kept()

    def test_it_is_in_no_answer_log_or_data_folder(self):
        self.cluster.checkpoint()
        paths = ("/metrics", "/v1/status", "/v1/incidents")
        shown = [self.last.http("GET", path, f"Bearer {self.last.token}")[1] for path in paths]
        files = (path for path in self.cluster.dir.rglob("*") if path.is_file())
        shown += [path.read_bytes() for path in files if path.name not in ("config.toml", "identity.json")]
        for text in shown:
            self.assertFalse(self.secret.encode() in text or bytes.fromhex(self.secret) in text)

    def test_the_other_secrets_can_be_changed(self):
        self.cluster.stop()
        file = self.cluster.dir / "identity.json"
        file.write_text(re.sub(r'("(?:peer_secret|admin_token)": ")\w{8}', r"\g<1>00000000", file.read_text()))
        self.cluster.start()
        self.last = self.cluster.nodes[-1]
        self.assertIn('peer_secret = "00000000', Path(self.last.entry["config"]).read_text())
        self.assert_mail_is_kept()
