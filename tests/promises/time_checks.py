"""What is promised of dates and statements. README.md has each by its name."""

import math
from bisect import bisect_left
from datetime import datetime
from itertools import pairwise
from typing import Any

from promises.evidence import Cases, Evidence, Floor, entries_in, group
from promises.parties import balances_in
from promises.record import Calendar, Call, StatementRead, StatusRead, WrongClock
from promises.service_checks import lasting_part, views_shown

SEAL_GAP_MS = 250
CLOCK_SKEW_MS = 1000  # Between one leader and the next.
MOST_LAG_S = 5  # Beyond this a validator would call a clock wrong.


def ms_of(text: str) -> int:
    return round(1000 * datetime.fromisoformat(text).timestamp())


def first_sightings(seen: Evidence) -> dict[int, float]:
    """When each seal was first known to exist."""
    reads: list[Call | StatusRead] = [*seen.record.of(Call), *seen.record.of(StatusRead)]
    newest = Floor((read.done, read.seal) for read in reads)
    times = [0, *newest.times, math.inf]
    return {seal.header.number: times[bisect_left(newest.most, seal.header.number)]
            for seal in seen.ledger.seals}


def may_be_held_back(seen: Evidence, sighting: float) -> bool:
    """Slow clocks hold the ledger's time back whenever the majority needs one of them."""
    return any(clock.offset_s < 0 and clock.start < sighting < clock.end + MOST_LAG_S
               for clock in seen.record.of(WrongClock))


def seals_do_not_bunch(seen: Evidence) -> Cases:
    """Or 64 roots would not outlast a slow proof."""
    earliest_ms, sightings = 0, first_sightings(seen)
    for seal in seen.ledger.seals:
        if not may_be_held_back(seen, sightings[seal.header.number]):
            yield seal.header.time_ms >= earliest_ms - CLOCK_SKEW_MS, seal.header
        earliest_ms = max(earliest_ms, seal.header.time_ms) + SEAL_GAP_MS


def time_never_runs_ahead(seen: Evidence) -> Cases:
    sightings, origin = first_sightings(seen), seen.record.of(Calendar)[0].origin
    for earlier, seal in pairwise(seen.ledger.seals):
        latest_ms = 1000 * (origin + sightings[seal.header.number]) + CLOCK_SKEW_MS
        yield earlier.header.time_ms < seal.header.time_ms <= latest_ms, (seal.header, latest_ms)


def nothing_is_backdated(seen: Evidence) -> Cases:
    sightings, origin = first_sightings(seen), seen.record.of(Calendar)[0].origin
    for seal in seen.ledger.seals:
        sent = [min(call.sent for call in seen.calls_of[row.id])
                for row in seal.rows if row.id in seen.made]
        if sent and not may_be_held_back(seen, sightings[seal.header.number]):
            lag_s = origin + max(sent) - seal.header.time_ms / 1000
            yield lag_s <= MOST_LAG_S, (lag_s, max(sent), seal.header)


def entries_are_dated_by_seals(seen: Evidence) -> Cases:
    for party, view in views_shown(seen):
        if view["operation"] != "opening":
            seal = seen.ledger.seal_of(view["receipt"]["position"])
            yield seal is not None and seal.header.time_ms == ms_of(view["time"]), (party, view)


def statements_given(seen: Evidence) -> list[StatementRead]:
    return [read for read in seen.record.of(StatementRead) if "entries" in read.statement]


def heading_of(read: StatementRead) -> object:
    return read.wallet, read.start, read.until, read.statement | {"entries": "…"}


def statements_add_up(seen: Evidence) -> Cases:
    """Each has what the final ledger committed in its period, and the balances on either side."""
    times, ends = [seal.header.time_ms for seal in seen.ledger.seals], [0, *seen.ledger.ends]
    for read in statements_given(seen):
        book, statement = seen.books[read.party], read.statement
        first, end = (book.count_below(ends[bisect_left(times, ms_of(statement[edge]))])
                      for edge in ["from", "until"])
        amounts = [statement["opening"], *(entry["change"] for entry in statement["entries"])]
        total = tuple(map(sum, zip(*map(balances_in, amounts))))
        yield (entries_in(statement["entries"])
               == [one for one in book.entries[first:end] if one.status == "committed"]
               and total == balances_in(statement["closing"]) == book.states[end]), heading_of(read)


def statements_cover_what_was_asked(seen: Evidence) -> Cases:
    """Or say where they stop. Each starts at an earlier one's end, so none comes too soon."""
    for read in seen.record.of(StatementRead):
        statement = read.statement
        if "entries" in statement:
            asked, until = ms_of(read.until) if read.until else math.inf, ms_of(statement["until"])
            yield (until <= asked and statement["complete"] == (until == asked)
                   and read.start in ["", statement["from"]]), heading_of(read)
        else:
            code = statement["error"]["code"]
            yield code in ["not_signed_in", "restored"] or code == "locked" and any(
                act.title.startswith(f"Give {read.party} ") for act in seen.ledger.acts), read


def statements_partition(seen: Evidence) -> Cases:
    filed = group([read for read in statements_given(seen) if read.is_filed],
                  lambda read: read.party)
    for party, book in seen.books.items():
        for earlier, read in pairwise(filed[party]):
            yield earlier.statement["closing"] == read.statement["opening"], heading_of(read)
        entries = [one for read in filed[party] for one in entries_in(read.statement["entries"])]
        yield entries == [one for one in book.entries if one.status == "committed"], party


def statements_never_change(seen: Evidence) -> Cases:
    first: dict[tuple[str, str, str], dict[str, Any]] = {}
    for read in statements_given(seen):
        statement = read.statement
        period = read.party, statement["from"], statement["until"]
        lasting = statement | {"entries": [*map(lasting_part, statement["entries"])]}
        if period in first:
            yield lasting == first[period] | {"complete": lasting["complete"]}, heading_of(read)
        first.setdefault(period, lasting)


CHECKS = [seals_do_not_bunch, time_never_runs_ahead, nothing_is_backdated,
          entries_are_dated_by_seals, statements_add_up, statements_cover_what_was_asked,
          statements_partition, statements_never_change]
