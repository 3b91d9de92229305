"""Messages to send, and how to tell them again."""

import base64
import hashlib
import random
import re

TRACE = re.compile(rb"(?:(?:Return-Path|Delivered-To|Received):.*\r\n(?:[ \t].*\r\n)*)*")
WITHIN_A_LINE = bytes.maketrans(b"\0\r\n", b"0rn")


def message(subject, size=500):
    """About `size` bytes that differ for each subject, with leading dots and 8-bit text.

    Tests count on it to take that much room in logs and pages, so nearly all of it is noise that
    can't be compressed. A few lines of base64 here and there, and at the end, still get every block
    packed.
    """
    head = (
        "From: Ada <ada@client.test>\r\nTo: Bob <bob@example.test>\r\n"
        f"Subject: {subject}\r\nDate: Tue, 02 Jan 2024 10:00:00 +0000\r\n"
        "Content-Type: text/plain; charset=utf-8\r\n\r\n.\r\n..dots\r\nGrüße\r\n"
    ).encode()
    noise = random.Random(subject).randbytes(max(0, size - len(head)) * 76 // 78)
    noise = noise.translate(WITHIN_A_LINE)
    lines = [noise[at : at + 76] for at in range(0, len(noise), 76)]
    for end in range(len(lines), 0, -200):
        run = slice(max(0, end - 5), end)
        lines[run] = [base64.b64encode(line)[: len(line)] for line in lines[run]]
    return head + b"\r\n".join([*lines, b""])


def without_trace(stored):
    return stored[TRACE.match(stored).end() :]


def digest(data):
    return hashlib.sha256(data).hexdigest()[:24]
