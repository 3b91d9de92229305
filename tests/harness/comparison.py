"""Asks two IMAP servers all that can be asked about a message."""

TEXTS = ["HEADER", "TEXT", "HEADER.FIELDS (SUBJECT TO X-LONG)", "HEADER.FIELDS.NOT (SUBJECT X-LONG)"]
PARTIALS = ["", "<0.7>", "<5.100>", "<150000.70000>"]
ITEMS_AT_ONCE = 100


def parts_of(body, path=(), is_message=True):
    """The numbers of each part of a BODY, and whether it encloses a message."""
    if isinstance(body[0], list):
        inner = body[: [isinstance(item, list) for item in body].index(False)]
        if not is_message:
            yield path, False
        for number, part in enumerate(inner, 1):
            yield from parts_of(part, (*path, number), False)
        return
    path = (*path, 1) if is_message else path
    encloses = [body[0].lower(), body[1].lower()] == [b"message", b"rfc822"]
    yield path, encloses
    if encloses:
        yield from parts_of(body[8], path)


def questions(body):
    """Every item for a message with this BODY, and some for a part that it lacks."""
    sections, numbers = ["", *TEXTS, "999", "999.MIME", "999.TEXT"], [""]
    for path, encloses in parts_of(body):
        number = ".".join(map(str, path))
        numbers.append(number)
        sections += [number, *(f"{number}.{text}" for text in ["MIME", *TEXTS * encloses])]
    plain = ["RFC822.SIZE", "ENVELOPE", "BODY", "BODYSTRUCTURE", "RFC822", "RFC822.HEADER", "RFC822.TEXT"]
    plain += [f"BODY.PEEK[{section}]{partial}" for section in sections for partial in PARTIALS]
    groups = [plain[at : at + ITEMS_AT_ONCE] for at in range(0, len(plain), ITEMS_AT_ONCE)]
    # Each on its own, since one part that can't be decoded fails its whole command.
    for number in reversed(numbers):
        groups.append([f"BINARY.SIZE[{number}]", *(f"BINARY.PEEK[{number}]{it}" for it in PARTIALS)])
    return groups


def answers(session, number, groups):
    found = {}
    for items in groups:
        reply = session.run(f"FETCH {number} ({' '.join(items)})")
        if reply.status != "OK":
            found[items[0]] = f"{reply.status} {reply.text.split()[0]}"
            continue
        for fetched in reply.fetched():
            found.update(fetched)
    return found


def differences(ours, theirs, number):
    """The items that the sessions give differently for one message, each with both answers."""
    [fetched] = ours.ok(f"FETCH {number} BODY").fetched()
    groups = questions(fetched["BODY"])
    mine, other = answers(ours, number, groups), answers(theirs, number, groups)
    # Once it has decoded a whole message, Dovecot miscounts its parts, though it sends them right.
    for item in other:
        if item.startswith("BINARY.SIZE") and item.replace(".SIZE", "") in other:
            other[item] = str(len(other[item.replace(".SIZE", "")]))
    pairs = {item: (mine.get(item), other.get(item)) for item in {**mine, **other}}
    return {item: pair for item, pair in pairs.items() if pair[0] != pair[1]}


def apart_from_line_breaks(ours, number, found):
    """The differences that a CR put before each bare LF does not explain.

    Sizes and offsets cannot agree with the other server's, so they are held to our own sections.
    """

    def section(name):
        [fetched] = ours.ok(f"FETCH {number} {name.replace('[', '.PEEK[', 1)}").fetched()
        return fetched[name]

    def sized(body, size_of, path=(), is_message=True):
        """The BODY with each part's size replaced by `size_of(its number)`."""
        if isinstance(body[0], list):
            count = [isinstance(item, list) for item in body].index(False)
            inner = enumerate(body[:count], 1)
            return [sized(part, size_of, (*path, at), False) for at, part in inner] + body[count:]
        path = (*path, 1) if is_message else path
        body = [*body[:6], size_of(".".join(map(str, path))), *body[7:]]
        if [body[0].lower(), body[1].lower()] == [b"message", b"rfc822"]:
            body[8] = sized(body[8], size_of, path)
        return body

    def is_explained(item, mine, other):
        if item in ("BODY", "BODYSTRUCTURE"):
            return mine == sized(other, lambda part: str(len(section(f"BODY[{part}]"))))
        if "SIZE" in item:
            whole = "BODY[]" if item == "RFC822.SIZE" else item.replace(".SIZE", "")
            return int(mine) == len(section(whole))
        if item.endswith(">"):
            whole, _, offset = item[:-1].rpartition("<")
            [length] = [it[:-1].split(".")[1] for it in PARTIALS if it.startswith(f"<{offset}.")]
            return mine == section(whole)[int(offset) :][: int(length)]
        is_text = isinstance(mine, bytes) and isinstance(other, bytes)
        return is_text and mine.replace(b"\r\n", b"\n") == other.replace(b"\r\n", b"\n")

    return {item: pair for item, pair in found.items() if not is_explained(item, *pair)}
