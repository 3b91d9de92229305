"""Messages to send, and how to tell them again."""

import base64
import hashlib
import random
import re

TRACE = re.compile(rb"(?:(?:Return-Path|Delivered-To|Received):.*\r\n(?:[ \t].*\r\n)*)*")


def message(subject, size=500):
    """About `size` bytes that differ for each subject, with leading dots and 8-bit text."""
    head = (
        "From: Ada <ada@client.test>\r\nTo: Bob <bob@example.test>\r\n"
        f"Subject: {subject}\r\nDate: Tue, 02 Jan 2024 10:00:00 +0000\r\n"
        "Content-Type: text/plain; charset=utf-8\r\n\r\n.\r\n..dots\r\nGrüße\r\n"
    ).encode()
    noise = random.Random(subject).randbytes(max(0, size - len(head)) * 57 // 78)
    return head + base64.encodebytes(noise).replace(b"\n", b"\r\n")


def without_trace(stored):
    return stored[TRACE.match(stored).end() :]


def digest(data):
    return hashlib.sha256(data).hexdigest()[:24]
