"""When a wallet may withdraw a request unasked, as `overtaken`. docs/errors.md has the rule."""

import math

from promises.chain import WINDOW
from promises.evidence import Entry, Evidence, Floor, group, key_of
from promises.parties import PARTIES
from promises.record import HistoryRead, Replicated, Request, Start, Upload

ENTERING = ["enter", "try_again", "draw_and_pay", "upload"]
Key = tuple[str, str, str]


def reads_as_overtaken(seen: Evidence, entry: Entry) -> bool:
    """Before format 4 the ledger records that as any other withdrawal."""
    seal = seen.ledger.seal_of(entry.position)
    return entry.reason == "overtaken" or (
        entry.reason == "withdrawn" and seal is not None and seal.header.format < 4)


def share_a_lane(one: Request, other: Request) -> bool:
    """Clerks whom a restore has lost all use the token of `admin`."""
    if "upload" in [one.verb, other.verb]:
        return one.sent == other.sent
    return one.clerk == other.clerk or one.store != 0


def has_a_later_request(key: Key, calls: list[Request]) -> bool:
    """In its file, or of its clerk. The wallet may take two calls that overlap in either order."""
    return any(share_a_lane(own, call) and key_of(call)[2] != key[2]
               and (at > own_at if own.verb == "upload" else call.done >= own.sent)
               for own_at, own in enumerate(calls) if key_of(own) == key
               for at, call in enumerate(calls))


def met_a_bar_or_a_cut(seen: Evidence, party: str, entered: float, entry: Entry) -> bool:
    """It counts from the last entry that the wallet had shown when the request was entered."""
    read = Floor((one.done, one.entries[-1]["receipt"]["position"])
                 for one in seen.record.of(HistoryRead)
                 if one.party == party and one.entries).before(entered)
    return (any(one.bars(party) or party in one.locked
                for one in seen.standings.between(read, entry.position))
            or any(one.operation in ["cut", "stop"] and one.status == "committed"
                   and read < one.position <= entry.position for one in seen.books[party].entries))


def met_another_store(seen: Evidence, party: str, entered: float, entry: Entry) -> bool:
    """A second copy, or one that was lost while a transaction of its own could still commit."""
    ends = seen.ledger.ends
    oldest_root = seen.ledger.heads_at(seen.taken.before(entered)).start - WINDOW
    since = ends[oldest_root - seen.ledger.first] if oldest_root > seen.ledger.first else 0
    calls: list[Request | Upload] = [*seen.record.of(Upload)]
    calls += [one for one in seen.record.of(Request) if one.verb != "upload"]
    return len({(call.wallet, call.store) for call in calls if call.party == party
                and since <= seen.taken.before(call.sent) <= entry.position}) > 1


def met_a_colleague(seen: Evidence, key: Key, calls: list[Request], entry: Entry) -> bool:
    """One may take its money across a restart, or behind an approval or a repeat."""
    calls_of, party = group(calls, key_of), next(one for one in PARTIES if one.name == key[0])
    own = calls_of[key]
    entered = min(call.sent for call in own)
    unsettled = [call for call in calls if seen.entries_of.get(key_of(call))
                 and seen.entries_of[key_of(call)][-1].position >= seen.taken.before(entered)]
    restarts = [one for one in seen.record.of(Start)
                if entered < one.time and seen.taken.before(one.time) <= entry.position]
    may_have_restarted = (Replicated(own[0].wallet) in seen.record.of(Replicated)
                          or any(one.wallet == own[0].wallet for one in restarts))
    was_held = any(call.amount > (party.approval_above or math.inf)
                   or not all(share_a_lane(call, other) for other in calls_of[key_of(call)])
                   for call in unsettled if any(share_a_lane(one, call) for one in own))
    lanes = {call.sent if call.verb == "upload" else call.clerk for call in unsettled}
    return (may_have_restarted or was_held) and len(lanes) > 1 and not party.only_files


def is_rightly_overtaken(seen: Evidence, key: Key, entry: Entry) -> bool:
    if not reads_as_overtaken(seen, entry):
        return False
    party = key[0]
    calls = [call for call in seen.record.of(Request) if call.party == party
             and call.verb in ENTERING and seen.taken.before(call.sent) <= entry.position]
    entered = min((call.sent for call in calls if key_of(call) == key), default=None)
    return entered is not None and has_a_later_request(key, calls) and (
        met_a_bar_or_a_cut(seen, party, entered, entry)
        or met_another_store(seen, party, entered, entry)
        or met_a_colleague(seen, key, calls, entry))
