"""What validators promise. Each function's name is the promise's name in README.md."""

import re
from collections import defaultdict
from itertools import pairwise

from promises.chain import PARTS, WINDOW, Row
from promises.evidence import Cases, Evidence, group
from promises.record import Audit, Call, FeedRead, Minority, Mishap, Note, Search, StatusRead
from promises.validators import VERDICTS

REFUSALS = VERDICTS[1:]


def commits_last(seen: Evidence) -> Cases:
    for call in seen.answered("committed"):
        yield seen.ledger.position_of.get(call.transaction) == call.position, call


def refusals_are_final(seen: Evidence) -> Cases:
    for call in seen.answered("invalid", *REFUSALS):
        yield call.transaction not in seen.ledger.position_of, call
    # A refusal is forgotten only when its root leaves the window, and is then `stale_root`.
    kept = seen.answered("spent", "transcript_failed")
    for calls in group(kept, lambda call: call.transaction).values():
        yield len({(call.answer, call.position) for call in calls}) == 1, calls


def one_chain(seen: Evidence) -> Cases:
    for earlier, seal in pairwise(seen.ledger.seals):
        header = seal.header
        yield (header.previous == earlier.header.hash and header.parts == seal.parts
               and header.number == earlier.header.number + 1
               and header.end == earlier.header.end + seal.size), header


def reads_are_a_prefix(seen: Evidence) -> Cases:
    ledger = seen.ledger
    for read in seen.record.of(FeedRead):
        seal = ledger.seal(read.seal)
        yield seal is not None and seal.fingerprints[read.part] == read.fingerprint, read
    sightings: list[Call | StatusRead] = [*seen.record.of(Call), *seen.record.of(StatusRead)]
    for sighting in sightings:
        if sighting.seal >= ledger.first:
            seal = ledger.seal(sighting.seal)
            yield seal is not None and seal.header.hash == sighting.seal_hash, sighting


def no_nullifier_twice(seen: Evidence) -> Cases:
    spent: dict[bytes, set[bytes]] = defaultdict(set)
    for seal in seen.ledger.seals:
        for row in seal.rows:
            of_contract, spends = spent[row.contract], row.spends()
            before = len(of_contract)
            of_contract.update(spends)
            yield len(of_contract) == before + len(spends), row


def no_request_key_twice(seen: Evidence) -> Cases:
    """The raw client's may come again under a root that covers the first. A wallet's never do."""
    seal_with: dict[bytes, int] = {}
    for seal in seen.ledger.seals:
        for row in seal.rows:
            keys = row.request_keys()
            yield all(row.id in seen.made and seal_with[key] <= row.anchor
                      for key in keys if key in seal_with), row
            seal_with.update(dict.fromkeys(keys, seal.header.number))


def spent_is_true(seen: Evidence) -> Cases:
    """A request key counts only while some root of the window is older than its seal."""
    def has_live_key(call: Call) -> bool:
        oldest = seen.ledger.heads_at(call.position)[0] - WINDOW + 1
        return any(position < call.position and (seal := seen.ledger.seal_of(position))
                   and seal.header.number > oldest
                   for rival in with_key[seen.made[call.transaction].key]
                   if (position := seen.ledger.position_of.get(rival.id)) is not None)
    with_key = group(seen.made.values(), lambda made: made.key)
    spent_at = {nullifier: seen.ledger.position_of[made.id] for made in seen.made.values()
                if made.id in seen.ledger.position_of for nullifier in made.nullifiers}
    for call in seen.answered("spent"):
        yield has_live_key(call) or any(
            spent_at.get(nullifier, call.position) < call.position
            for nullifier in seen.made[call.transaction].nullifiers), call


def only_recent_roots_commit(seen: Evidence) -> Cases:
    for seal in seen.ledger.seals:
        for row in seal.rows:
            if row.id:
                yield seen.ledger.is_recent(row.anchor, row.root, seal.header.number - 1,
                                            seal.header.format), row


def recent_roots_are_accepted(seen: Evidence) -> Cases:
    for call in seen.answered("stale_root"):
        made = seen.made[call.transaction]
        yield any(not seen.ledger.is_recent(made.anchor, made.root, head, made.format)
                  for head in seen.ledger.heads_at(call.position)), (call, made)


def transcripts_decide(seen: Evidence) -> Cases:
    position_of = seen.ledger.position_of
    committed = [made for made in seen.made.values() if made.id in position_of]
    on_counter = group(committed, lambda made: made.counter)
    for made in committed:
        is_past_cap = made.counter and len(on_counter[made.counter]) > made.cap
        yield not made.flaw and not is_past_cap, made
    for call in seen.answered("transcript_failed"):
        made = seen.made[call.transaction]
        yield made.flaw == "transcript" or bool(made.counter) and made.cap == sum(
            position_of[rival.id] < call.position for rival in on_counter[made.counter]), call


def invalid_means_invalid(seen: Evidence) -> Cases:
    for call in seen.answered("invalid", *VERDICTS):
        made = seen.made.get(call.transaction)
        is_invalid = made is not None and made.flaw in ["proof", "repeat"]
        yield (call.answer == "invalid") == is_invalid, (call, made)


def nothing_is_dropped(seen: Evidence) -> Cases:
    for made in seen.made.values():
        if made.is_resent:
            calls = seen.calls_of[made.id]
            yield any(call.answer in ["invalid", *VERDICTS] for call in calls), (made, calls[-3:])


def not_taken_means_not_taken(seen: Evidence) -> Cases:
    for made in seen.made.values():
        calls = seen.calls_of[made.id]
        yield (made.id not in seen.ledger.position_of
               or any(call.answer not in ["unavailable", "busy"] for call in calls)), calls


def confirms_are_current(seen: Evidence) -> Cases:
    for call in seen.answered("confirmed"):
        yield seen.taken.before(call.sent) <= call.position <= seen.ledger.ends[-1], call


def order_follows_time(seen: Evidence) -> Cases:
    for call in seen.answered(*VERDICTS):
        first_sent = min(copy.sent for copy in seen.calls_of[call.transaction])
        yield call.position >= seen.taken.before(first_sent), call


def minorities_refuse(seen: Evidence) -> Cases:
    for cut in seen.record.of(Minority):
        for call in seen.record.of(Call):
            if call.validator in cut.validators and cut.start < call.sent and call.done < cut.end:
                copies = seen.calls_of[call.transaction] if call.transaction else []
                if all(copy.sent > cut.start for copy in copies):
                    yield call.answer not in ["confirmed", *VERDICTS], (call, cut)


def one_leader_a_term(seen: Evidence) -> Cases:
    leaders: dict[int, int] = {}
    for read in seen.record.of(StatusRead):
        if read.leads_term:
            yield leaders.setdefault(read.leads_term, read.validator) == read.validator, read


def validators_recover(seen: Evidence) -> Cases:
    for read in seen.record.of(StatusRead):
        if read.is_last:
            yield read.ready, read


def coded_history_is_served(seen: Evidence) -> Cases:
    """By each validator that was asked for everything in the end, and so has an audit."""
    served = {(read.validator, read.seal, read.part): read.fingerprint
              for read in seen.record.of(FeedRead)}
    audited = {audit.name for audit in seen.record.of(Audit)}
    for read in seen.record.of(StatusRead):
        if read.is_last and f"validator {read.validator:02}" in audited:
            for seal in seen.ledger.seals[:max(read.coded_through + 1 - seen.ledger.first, 0)]:
                yield seal.fingerprints == [served.get((read.validator, seal.header.number, part))
                                            for part in range(len(PARTS))], (read, seal.header)


def audits_agree(seen: Evidence) -> Cases:
    """Another load may have made seals beyond the copy, and those can only match each other."""
    hashes = {seal.header.number: seal.header.hash for seal in seen.ledger.seals}
    for audit in seen.record.of(Audit):
        found = re.search(r"sound up to seal (\d+)\.\s+digest: (\w+)", audit.output)
        yield (found is not None and int(found[1]) >= seen.ledger.first
               and hashes.setdefault(int(found[1]), found[2]) == found[2]), audit


def nothing_private_shows(seen: Evidence) -> Cases:
    for search in seen.record.of(Search):
        yield not search.found, search


def wallets_rows(seen: Evidence) -> list[Row]:
    return [row for row in seen.ledger.rows.values() if row.id and row.id not in seen.made]


def transactions_are_alike(seen: Evidence) -> Cases:
    """Apart from posts and locks, which name their senders."""
    private = [row for row in wallets_rows(seen) if not row.is_post and not row.lock]
    for rows in group(private, lambda row: row.contract).values():
        for row in rows:
            yield row.size == rows[0].size, (row, rows[0])


def no_value_repeats(seen: Evidence) -> Cases:
    """A wallet that is rolled back, or copied, could draw the same randomness again."""
    met: set[bytes] = set()
    for row in wallets_rows(seen):
        samples = {row.samples[at:at + 8] for at in range(0, len(row.samples), 8)}
        yield met.isdisjoint(samples) and 8 * len(samples) == len(row.samples), row
        met |= samples


def nothing_crashes_or_hangs(seen: Evidence) -> Cases:
    yield bool(seen.record.of(Note)), "the record is empty"
    for mishap in seen.record.of(Mishap):
        yield False, mishap.text


def edge_of_the_window(seen: Evidence) -> tuple[int, int]:
    """How often the 64th root was accepted, and the 65th refused."""
    accepted = sum(row.id in seen.made and seal.header.number - row.anchor == WINDOW
                   for seal in seen.ledger.seals for row in seal.rows)
    refused = sum(list(seen.ledger.heads_at(call.position))
                  == [seen.made[call.transaction].anchor + WINDOW]
                  for call in seen.answered("stale_root"))
    return accepted, refused


CHECKS = [
    commits_last, refusals_are_final, one_chain, reads_are_a_prefix, no_nullifier_twice,
    spent_is_true, only_recent_roots_commit, recent_roots_are_accepted, no_request_key_twice,
    transcripts_decide, invalid_means_invalid, nothing_is_dropped, not_taken_means_not_taken,
    confirms_are_current, order_follows_time, minorities_refuse, one_leader_a_term,
    validators_recover, coded_history_is_served, audits_agree, nothing_private_shows,
    transactions_are_alike, no_value_repeats, nothing_crashes_or_hangs]
