"""What acts, posts, locks and new keys promise. README.md has each by its name."""

from promises.evidence import Cases, Evidence, entries_in, group
from promises.pairs import shares_its_draws_refusal
from promises.parties import BARRED, BARS
from promises.record import (AgendaRead, Enacted, GovernanceRead, HistoryRead, Proposed, Theft,
                             TotalRead)
from promises.standing import Standing

SUBJECTS = {"freeze": "terms", "reopen": "terms", "end-period": "period"}  # Else the members.


def acts_pass_once(seen: Evidence) -> Cases:
    by_id = group(seen.ledger.acts, lambda act: act.id)
    for acts in by_id.values():
        yield len(acts) == 1, acts
    for enacted in seen.record.of(Enacted):
        yield enacted.act in by_id, enacted


def acts_need_a_majority(seen: Evidence) -> Cases:
    for read in seen.record.of(GovernanceRead)[:1]:
        for act in seen.ledger.acts:
            voters = len(read.view["banks"]) - len(seen.standings.at(act.position).retired)
            yield 2 * act.signers > voters, act


def overtaken_proposals_stay_void(seen: Evidence) -> Cases:
    """None passes after an act on the same subject that was proposed later than it."""
    position_of = {act.id: act.position for act in seen.ledger.acts}
    passed = [one for one in seen.record.of(Proposed) if one.act in position_of]
    for proposal in seen.record.of(Proposed):
        rivals = [position_of[one.act] for one in passed if one.sent > proposal.done
                  and SUBJECTS.get(one.action) == SUBJECTS.get(proposal.action)]
        if rivals:
            yield position_of.get(proposal.act, 0) < min(rivals), proposal


def posts_are_shown(seen: Evidence) -> Cases:
    for read in seen.record.of(AgendaRead):
        shown = [one["signed"] for one in read.agenda if one["act"] == read.act]
        yield shown == [read.signed], read


def governance_is_current(seen: Evidence) -> Cases:
    for read in seen.record.of(GovernanceRead):
        lists = (frozenset(read.view[name]) for name in ["suspended", "locked", "retired"])
        yield Standing(read.view["frozen"], *lists) in seen.standings.since(
            seen.taken.before(read.sent)), read


def bars_hold(seen: Evidence) -> Cases:
    """A freeze, a suspension and a retirement stop draws and grants, and nothing else does so."""
    for party, book in seen.books.items():
        for entry in book.entries:
            bars = seen.standings.at(entry.position).bars(party) * (entry.operation in BARRED)
            if entry.reason in BARS:
                yield entry.reason in bars or shares_its_draws_refusal(book, entry), (party, entry)
            elif entry.status == "committed" and not entry.received:
                yield not bars, (party, entry)


def locks_hold(seen: Evidence) -> Cases:
    for party, book in seen.books.items():
        for entry in book.entries:
            if not entry.received:
                yield party not in seen.standings.at(entry.position).locked, (party, entry)
    for theft in seen.record.of(Theft):
        yield theft.status in ["", "pending"] and not seen.entries_of.get(
            (theft.party, "draw", theft.ref)), theft


def old_keys_read_nothing_new(seen: Evidence) -> Cases:
    """The wallet with a member's first seed ends in -0, and that with its Nth new one in -key-N."""
    for read in seen.record.of(HistoryRead):
        changes = [act.position for act in seen.ledger.acts
                   if act.title.startswith(f"Give {read.party} a new key")]
        number = read.wallet.rpartition("-")[2]
        if number.isdigit() and int(number) < len(changes):
            yield all(one.position < changes[int(number)] for one in entries_in(read.entries)), read


def totals_open_to_the_cent(seen: Evidence) -> Cases:
    for read in seen.record.of(TotalRead):
        seal = seen.ledger.seal(read.seal)
        yield seal is not None and read.outstanding == sum(
            book.states[book.count_below(seal.header.end)][1] for book in seen.books.values()), read


CHECKS = [acts_pass_once, acts_need_a_majority, overtaken_proposals_stay_void, posts_are_shown,
          governance_is_current, bars_hold, locks_hold, old_keys_read_nothing_new,
          totals_open_to_the_cent]
