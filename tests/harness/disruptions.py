"""What clients felt of the faults in a history."""

from .history import OK, Save

# A failover after silence takes at least this long.
STALL_SECONDS = 1.0
CALM_SECONDS = 1.0


def disruptions(history):
    """The spells, as [start, end], in which requests failed or stalled, with calm between them."""
    felt = (e for e in history if e.outcome != OK or e.end - e.start >= STALL_SECONDS)
    spells = []
    for start, end in sorted((entry.start, entry.end) for entry in felt):
        if spells and start < spells[-1][1] + CALM_SECONDS:
            spells[-1][1] = max(spells[-1][1], end)
        else:
            spells.append([start, end])
    return spells


def gaps(history, user, start, end):
    """The times in which no mail for the user was acknowledged: (seconds, since), longest first."""
    saves = (e for e in history if isinstance(e, Save) and e.user == user and e.outcome == OK)
    times = [start, *sorted(save.end for save in saves if start < save.end < end), end]
    return sorted(((after - before, before) for before, after in zip(times, times[1:])), reverse=True)
