"""Reads and spoils a copy's files from outside, behind the back of its node."""

import contextlib
import hashlib
import os

from .system import in_parallel, wait_until

BLOCK_BYTES = 4096
PAGE_BYTES = 16384
LOG_BYTES = 64 << 20


class File:
    def __init__(self, node, database, name):
        self.path = node.data / f"db{database}" / name

    def read(self, offset, length):
        with open(self.path, "rb", buffering=0) as file:
            return os.pread(file.fileno(), length, offset).ljust(length, b"\0")

    def write(self, pieces):
        """Takes bytes by offset. A log's twin gets them too, or it would undo the damage."""
        twins = self.path.parent.glob("twin") if self.path.name == "log" else ()
        for path in (self.path, *twins):
            with open(path, "r+b", buffering=0) as file:
                for offset, data in pieces.items():
                    if path == self.path:
                        os.pwrite(file.fileno(), data, offset)
                    elif size := path.stat().st_size:
                        # A twin is a ring as long as its file.
                        before_end = size - offset % size
                        os.pwrite(file.fileno(), data[:before_end], offset % size)
                        os.pwrite(file.fileno(), data[before_end:size], 0)
                os.fsync(file.fileno())

    def size(self):
        return self.path.stat().st_size

    def written(self):
        """Where its last block with anything in it ends. A large file grows ahead, with zeros."""
        used = len(self.path.read_bytes().rstrip(b"\0"))
        return used + -used % BLOCK_BYTES

    def digest(self):
        return hashlib.sha256(self.path.read_bytes()).hexdigest()


class Pages(File):
    def __init__(self, node, database):
        super().__init__(node, database, "pages")

    def all(self):
        data = self.path.read_bytes()
        return dict(enumerate(data[at : at + PAGE_BYTES] for at in range(0, len(data), PAGE_BYTES)))

    def get(self, numbers):
        return {number: self.read(number * PAGE_BYTES, PAGE_BYTES) for number in numbers}

    def put(self, images):
        self.write({number * PAGE_BYTES: image for number, image in images.items()})

    def unlike(self, images):
        """The pages that do not have these images."""
        return sorted(n for n, image in self.get(images).items() if image != images[n])


def spoil_pages(nodes, database, images):
    """Puts wrong images on several disks, leaves the right ones in no node's memory, and proves it.

    The nodes keep running, so one may read or write a page while this is under way. Damage that is
    undone in that way is done again.
    """
    is_change = any(Pages(node, database).unlike(images) for node in nodes)
    assert is_change or not images, f"pages {sorted(images)} have these images already"
    [copies] = (each["copies"] for each in nodes[0].status()["databases"] if each["id"] == database)
    is_everywhere = {copy["node"] for copy in copies} <= {node.id for node in nodes}

    def counted(*counters):
        copies = [node.copies().get(database, {}) for node in nodes]
        return [sum(copy.get(counter, 0) for counter in counters) for copy in copies]

    def put():
        for node in nodes:
            node.fault("drop-page-cache")
        in_parallel(lambda node: Pages(node, database).put(images), nodes)
        for node in nodes:
            node.fault("drop-page-cache")

    def is_lost_everywhere():
        """A page that the log or the archive has given back was lost too."""
        repaired, rebuilt = counted("pages_repaired"), counted("from_log", "from_archive")
        put()
        is_intact = not any(Pages(node, database).unlike(images) for node in nodes)
        return is_intact and counted("pages_repaired") == repaired or counted("from_log", "from_archive") != rebuilt

    def has_struck_each():
        """Each copy has some of the damage, or has found it."""
        before = counted("pages_detected")
        put()
        is_left = [len(Pages(node, database).unlike(images)) < len(images) for node in nodes]
        return all(left or now > then for left, now, then in zip(is_left, counted("pages_detected"), before))

    what = f"the damage to pages {sorted(images)[:9]} to take effect"
    if is_everywhere:
        with without_patches(nodes):
            wait_until(is_lost_everywhere, what)
    elif images:
        wait_until(has_struck_each, what)


@contextlib.contextmanager
def without_patches(nodes):
    """So that a copy which is not spoiled yet cannot repair one that is."""
    settings = [node.admin("GET", "/v1/repair") for node in nodes]
    for node in nodes:
        node.set_repair(exact_patches=False, newer_patches=False)
    yield
    for node, before in zip(nodes, settings):
        node.set_repair(exact_patches=before["exact_patches"], newer_patches=before["newer_patches"])


def holding(snapshot, messages):
    """The pages with a line of one of these messages, whose noise no other message has."""
    lines = {line for message in messages for line in message.split(b"\r\n")[20:-2]}
    return {n: image for n, image in snapshot.items() if lines.intersection(image.split(b"\r\n"))}


def as_in(snapshot, numbers):
    """What these pages were at the time of the snapshot."""
    return {number: snapshot.get(number, bytes(PAGE_BYTES)) for number in numbers}
