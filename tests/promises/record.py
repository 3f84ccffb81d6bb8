"""Everything that was sent and received. Times are seconds on the recorder's monotonic clock."""

import json
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from promises.wire import FORMAT


@dataclass
class Made:
    """A transaction that the raw client made."""
    id: str
    anchor: int
    root: str
    nullifiers: list[str]
    flaw: str = ""  # `proof`, `repeat` (of a nullifier) or `transcript`.
    counter: str = ""  # A public field to which it adds one, up to `cap`.
    cap: int = 0
    is_resent: bool = True  # Until it has a final answer.
    key: str = ""  # One of its request keys. The others are random.
    format: int = FORMAT


@dataclass
class Call:
    """A transaction, or without one a Confirm, sent straight to a validator."""
    validator: int
    transaction: str
    sent: float
    done: float
    answer: str  # A verdict, another of the validator's answers, or `lost`.
    position: int = 0
    seal: int = 0
    seal_hash: str = ""


@dataclass
class FeedRead:
    validator: int
    seal: int
    part: int
    fingerprint: str


@dataclass
class StatusRead:
    validator: int
    done: float
    ready: bool
    seal: int
    seal_hash: str
    is_last: bool = False
    leads_term: int = 0  # Zero unless it says that it leads.
    coded_through: int = 0


@dataclass
class Start:
    """A wallet's process was about to be started."""
    wallet: str
    time: float


@dataclass
class Replicated:
    """A wallet runs on three machines, so another may take over at any time."""
    wallet: str


@dataclass
class Request:
    """A clerk entered a request, or asked after it. Amounts are cents."""
    party: str
    wallet: str
    store: int  # Rises when the wallet's store is wiped or rolled back.
    clerk: str
    # `enter`, `try_again`, `ask`, `approve`, `reject` or `withdraw`; `upload` for a file's row;
    # `draw_and_pay` for each half of that; or `come_back` to ask, at the very end, after a request
    # that got no call but its first.
    verb: str
    operation: str
    ref: str
    amount: int
    counterparty: str | None
    sent: float
    done: float
    status: str  # The request's status, an error's code, or `lost` for no answer or a 5xx.
    shown_amount: int = 0
    position: int = 0
    reason: str = ""
    repeat: bool | None = None
    is_undone: bool = False  # It came inside the error `undone`, as a repeated stop may.


@dataclass
class BalanceRead:
    party: str
    wallet: str
    sent: float
    done: float
    balances: list[int]  # Room, drawn and cash.
    available: int
    pending: int
    is_last: bool = False


@dataclass
class HistoryRead:
    party: str
    wallet: str
    sent: float
    done: float
    entries: list[dict[str, Any]]  # As the API gave them, oldest first.
    is_last: bool = False  # The whole history, after every answer. Otherwise the newest page.


@dataclass
class Upload:
    """A clerk sent a file, or asked after it."""
    party: str
    wallet: str
    store: int
    rows: list[list[Any]]  # Operation, reference and amount.
    status: str  # `pending`, `finished`, `not_found` or `lost`.
    tally: dict[str, int]
    sent: float = 0


@dataclass
class EventsRead:
    """One connection to the stream of events, resumed where the party's last one ended."""
    party: str
    entries: list[dict[str, Any]]


@dataclass
class StatementRead:
    party: str
    wallet: str
    start: str  # As asked, like `until`. Either may be empty.
    until: str
    is_filed: bool  # It is the next of the party's back-to-back statements.
    statement: dict[str, Any]  # Or an error below 500.


@dataclass
class Decision:
    """A bank's clerk asked to accept or return a payment."""
    party: str
    payment: str
    verb: str
    has_committed: bool  # As far as the answer said.
    is_own: bool  # The answer did not call it a repeat.
    wired_by: str = ""  # Whom the answer told to wire it.


@dataclass
class WireFile:
    """A bank's payment hub was given a file."""
    party: str
    store: int  # As in a Request.
    ref: str
    message: str | None  # An empty file has no id.
    transfers: list[dict[str, Any]]


@dataclass
class WiresRead:
    """A bank's wire orders, after the hub's last file and the bank's last statement."""
    party: str
    orders: list[dict[str, Any]]


@dataclass
class LinesRead:
    """A party's lines, after every answer."""
    party: str
    book: dict[str, Any]


@dataclass
class LoanCall:
    """A clerk of the lender or of one of its borrowers entered a request."""
    party: str
    wallet: str
    order: dict[str, Any]  # As the API takes it.
    status: str  # As in a Request.
    view: dict[str, Any]


@dataclass
class LoanReport:
    """A report on a period that has closed."""
    party: str
    wallet: str
    path: str
    view: dict[str, Any]


@dataclass
class LoanBooks:
    """What the lender or a borrower showed after every answer."""
    party: str
    wallet: str
    history: list[dict[str, Any]]
    loans: dict[str, list[dict[str, Any]]]  # By the day that was asked for.
    lines: list[dict[str, Any]]
    repays_unasked: bool  # It did so throughout.


@dataclass
class Proposed:
    act: int
    action: str
    sent: float
    done: float


@dataclass
class Enacted:
    """A majority signed it in time, and the calls that enact it have been answered."""
    act: int


@dataclass
class AgendaRead:
    """A bank's list of open proposals, after that of `act` was posted and some banks had signed."""
    act: int
    signed: list[str]
    agenda: list[dict[str, Any]]


@dataclass
class GovernanceRead:
    sent: float
    view: dict[str, Any]


@dataclass
class TotalRead:
    seal: int
    outstanding: int


@dataclass
class Theft:
    """A draw at a wallet whose seed had been locked."""
    party: str
    ref: str
    status: str  # Empty for an error, or for no answer.


@dataclass
class Knock:
    """A call that tries whom the wallet lets in."""
    wallet: str
    # `ended_token`, `session`, `signed_on`, `signed_on_and_removed`, or `unconfirmed` for a new
    # request after a restore.
    what: str
    done: float
    status: int


@dataclass
class Calendar:
    origin: float  # The Unix time at which the recorder's clock read zero.


@dataclass
class WrongClock:
    """A validator's clock was wrong for some of this time."""
    offset_s: int
    start: float
    end: float


@dataclass
class Minority:
    """Validators that could not reach a majority throughout this time."""
    validators: list[int]
    start: float
    end: float


@dataclass
class Calm:
    """No fault was in force throughout this time."""
    start: float
    end: float


@dataclass
class Wait:
    """A client waited for a final answer from `start`, and at `end` had it or gave up."""
    party: str
    what: str
    start: float
    end: float


@dataclass
class Locked:
    """From before a party's lock until its new wallet served."""
    party: str
    start: float
    end: float


@dataclass
class Plan:
    """The promises that the run is meant to try, stated before it starts."""
    promises: list[str]


@dataclass
class Audit:
    """What `pledger audit` printed for a validator's folder."""
    name: str
    output: str


@dataclass
class Search:
    """A search of one file for the clerks' references and amounts."""
    name: str
    found: list[str] = field(default_factory=list)


@dataclass
class Note:
    time: float
    text: str


@dataclass
class Mishap:
    """Something that must never happen, such as a process that ended by itself."""
    text: str


KINDS = {kind.__name__: kind for kind in [
    Made, Call, FeedRead, StatusRead, Start, Replicated, Request, BalanceRead, HistoryRead,
    Upload, EventsRead, StatementRead, Decision, LinesRead, Proposed, Enacted, AgendaRead,
    GovernanceRead, TotalRead, Theft, Knock, Calendar, WrongClock, Minority, Calm, Wait, Locked,
    Plan, Audit, Search, Note, Mishap, LoanCall, LoanReport, LoanBooks, WireFile, WiresRead]}
Event = TypeVar("Event")


class Tape:
    """Appends events to a file, as JSON Lines. Any thread may use it."""

    def __init__(self, file: Path) -> None:
        self.file = file
        self.lock = threading.Lock()
        self.open_waits: dict[object, str] = {}  # The party of each.

    def add(self, event: Event) -> Event:
        line = json.dumps({"kind": type(event).__name__, **vars(event)})
        with self.lock, self.file.open("a") as output:
            print(line, file=output)
        return event

    @contextmanager
    def waiting(self, party: str, what: str) -> Iterator[None]:
        ticket, start = object(), time.monotonic()
        self.open_waits[ticket] = party
        try:
            yield
        finally:
            self.add(Wait(party, what, start, time.monotonic()))
            del self.open_waits[ticket]


class Record:
    def __init__(self, file: Path) -> None:
        self.events: dict[type, list[Any]] = defaultdict(list)
        with file.open() as lines:
            for fields in map(json.loads, lines):
                kind = KINDS[fields.pop("kind")]
                self.events[kind].append(kind(**fields))

    def of(self, kind: type[Event]) -> list[Event]:
        return self.events[kind]
