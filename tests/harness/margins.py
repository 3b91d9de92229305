"""Reports a test that comes near a limit. It passes today, and will fail by chance one day."""

import traceback
from pathlib import Path

THIN_FROM = 0.7


def note(used: object, limit: object) -> None:
    """Prints a line that the runner repeats at its end. Whole numbers are counts, which do not vary with time."""
    if isinstance(used, float) and isinstance(limit, int | float) and 0 < limit * THIN_FROM < used <= limit:
        places = [f"{Path(it.filename).name}:{it.lineno}" for it in traceback.extract_stack()[:-2]]
        place = next((it for it in reversed(places) if it.startswith("test_")), places[-1])
        print(f"thin margin: {place} used {used:.2f} of {limit:.2f}")
