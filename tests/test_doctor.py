"""What an operator runs before a node: the doctor, the check of a config, and the package."""

import os
import pty
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.case import ClusterCase
from harness.cluster import CANDOR, address, candor
from harness.system import claim_ports

ROOT = Path(__file__).parents[1]


def run(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False, **options)
    assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
    return result.stdout


class BeforeTheFirstStart(ClusterCase):
    def setUp(self):
        super().setUp()
        port = claim_ports()
        hosts = [f"127.0.0.1:{port + 1 + 5 * index}" for index in range(3)]
        self.data, self.config = self.folder / "data", self.folder / "node1.toml"
        made = candor("init", *hosts, "--etcd", f"http://127.0.0.1:{port}", "--data-dir", self.data, cwd=self.folder)
        self.assertEqual(made.returncode, 0, made.stderr)

    def assert_check_says(self, code, words):
        result = candor("node", "--config", self.config, "--check")
        self.assertEqual(result.returncode, code, result)
        self.assertIn(words, result.stdout + result.stderr)

    def test_the_check_reads_each_named_file_and_makes_none(self):
        self.assert_check_says(0, "valid config for node 1")
        text = self.config.read_text()
        self.config.write_text(text.replace("cache_mib", "cache_mb"))
        self.assert_check_says(1, "cache_mb")
        script = self.folder / "site.sieve"
        script.write_text("if {")
        self.config.write_text(text.replace("[delivery]", f'[delivery]\nsite_script = "{script}"'))
        self.assert_check_says(1, "site.sieve")
        self.config.write_text(text)
        shutil.copy(self.folder / "node2-tls/node.key", self.folder / "node1-tls")
        self.assert_check_says(1, "node.key")
        self.assertFalse(self.data.exists())

    def test_the_doctor_names_what_is_wrong(self):
        self.config.write_text(re.sub(r"cache_mib = \d+", "cache_mib = 16000000", self.config.read_text()))
        self.config.chmod(0o644)
        result = candor("doctor", "--config", self.config)
        self.assertEqual((result.returncode, result.stderr), (1, "candor: 2 checks failed\n"), result.stdout)
        for line in ("FAILED +coordinator", "FAILED +memory", "warning +peers .*2 of 2", "warning +config .*0600"):
            self.assertRegex(result.stdout, line)
        self.assertFalse(self.data.exists())

    def test_the_doctor_tries_the_archive(self):
        archive = self.folder / "archive"
        self.config.write_text(f'{self.config.read_text()}\n[archive]\nurl = "file://{archive}"\nunencrypted = true\n')
        self.assertRegex(candor("doctor", "--config", self.config).stdout, "FAILED +archive")
        archive.mkdir()
        self.assertRegex(candor("doctor", "--config", self.config).stdout, "ok +archive")
        self.assertEqual(list(archive.iterdir()), [])

    def test_the_doctor_tries_each_disk(self):
        in_memory = self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))
        node = self.data / "node1"
        (node / "disk1").mkdir(parents=True)
        (node / "disk2").symlink_to(in_memory)
        (node / "disk3").symlink_to(self.folder / "not-mounted")
        said = candor("doctor", "--data-dir", node).stdout
        failed = [line.split(str(node))[1][:6] for line in said.splitlines() if line.startswith("FAILED")]
        self.assertEqual(failed, ["/disk2", "/disk3"], said)
        self.assertEqual(list(node.glob("*/*")), [])


class InARunningCluster(ClusterCase):
    def test_the_doctor_passes_until_the_config_is_of_another_layout(self):
        config = Path(self.start(users=1).nodes[0].entry["config"])
        result = candor("doctor", "--config", config)
        self.assertEqual(result.returncode, 0, result.stdout)
        self.assertRegex(result.stdout, "ok +coordinator")
        self.assertRegex(result.stdout, "ok +peers +all 2 peers")
        other = config.with_name("other.toml")
        other.write_text(config.read_text().replace("\ndatabases = ", "\ndatabases = 1"))
        self.assertRegex(candor("doctor", "--config", other).stdout, "FAILED +coordinator")

    def test_deleting_asks_on_a_terminal_alone(self):
        cluster = self.start(users=4)

        def delete(number, typed, *flags):
            ours, theirs = pty.openpty()
            self.addCleanup(os.close, ours)
            self.addCleanup(os.close, theirs)
            os.write(ours, typed)
            command = [CANDOR, "user", "delete", address(number), "--dir", cluster.dir, *flags]
            return subprocess.call(command, stdin=theirs, stdout=theirs, stderr=theirs, timeout=120)

        self.assertEqual([delete(0, typed) for typed in (b"\n", b"no\n", b"\x04")], [1, 1, 1])
        self.assertEqual([delete(1, b"y\n"), delete(2, b"", "--yes")], [0, 0])
        self.assertEqual(cluster.command("user delete", address(3)).returncode, 0)
        self.assertEqual(cluster.command("user list").stdout.split(), [address(0)])


class Package(ClusterCase):
    def test_it_has_a_program_that_runs_a_sound_unit_and_completions(self):
        package = run(ROOT / "scripts/package", self.folder, env=os.environ | {"CANDOR": CANDOR}).strip()
        root = self.folder / "root"
        self.addCleanup(os.remove, package)
        self.addCleanup(shutil.rmtree, root)
        run("dpkg-deb", "--extract", package, root)
        version = run("dpkg-deb", "--field", package, "Version").strip()
        self.assertEqual(run(root / "usr/bin/candor", "--version").split()[1], version)
        self.assertIn("libc6", run("dpkg-deb", "--field", package, "Depends"))
        for name in ("alerts.yml", "dashboard.json"):
            self.assertTrue((root / "usr/share/candor/monitoring" / name).exists(), name)

        unit = root / "lib/systemd/system/candor.service"
        unit.write_text(unit.read_text().replace("/usr/bin/candor", f"{root}/usr/bin/candor"))
        run("systemd-analyze", "verify", "--recursive-errors=no", unit)
        run("systemd-analyze", "security", "--offline=true", "--threshold=25", unit)

        script = root / "usr/share/bash-completion/completions/candor"
        typing = 'source "$0"; COMP_WORDS=(candor user pas); COMP_CWORD=2; _candor candor pas user; echo $COMPREPLY'
        self.assertEqual(run("bash", "-c", typing, script), "passwd\n")
