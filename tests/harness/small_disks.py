"""Gives each node a small file system of its own, in a mount namespace that ends with the test."""

import errno
import os
import subprocess

from .namespace import CLONE_NEWNS, TOOL_PATH, call, gain_privileges


def run(*command):
    subprocess.run(list(map(str, command)), check=True, env={"PATH": TOOL_PATH})


def mount(case, cluster, sizes_mib, kind="tmpfs"):
    """Before the cluster starts. Any kind but tmpfs needs root."""
    gain_privileges(CLONE_NEWNS)
    call("unshare", CLONE_NEWNS)
    run("mount", "--make-rprivate", "/")
    for id, size in enumerate(sizes_mib, 1):
        data = cluster.dir / f"node{id}" / "data"
        data.mkdir(parents=True, exist_ok=True)
        if kind == "tmpfs":
            run("mount", "-t", "tmpfs", "-o", f"size={size}m", "tmpfs", data)
        else:
            image = cluster.folder / f"disk{id}.img"
            run("truncate", "-s", f"{size}M", image)
            run(f"mkfs.{kind}", "-q", image)
            run("mount", "-o", "loop", image, data)
            image.unlink()
        case.addCleanup(run, "umount", "-l", data)


def fill(node):
    """Takes every free byte, as another program would. Returns the file that has them."""
    path = node.data / "filler"
    with open(path, "ab", buffering=0) as file:
        for size in (1 << 20, 4096, 512):
            try:
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
            except OSError as error:
                assert error.errno == errno.ENOSPC, error
    return path
