"""A staged clerk, who does what the manual tells a program to do when it is told to try again."""

import copy
import re
import ssl
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any, Self

import local_host
from described import Client, Refusal
from promises.crew import wait_until
from promises.program import PATIENCE_S, PLEDGER

BANK, FIRM = "bank-01", "exporter-0001"
PASSING_CODES = frozenset({"busy", "catching_up", "ledger_unreachable", "no_answer"})
# A command prints such a refusal's message, but not its code.
PASSING_WORDS = re.compile(
    r"(?m)^pledger: .*(; try again( in a moment)?$|send the call again|not level with the ledger"
    r"|the ledger is out of reach|once the wallet has caught up|has yet to catch up)")


def within(seconds: float, holds: Callable[[], object]) -> bool:
    """A part that is silent or refuses is asked again."""
    def once() -> object:
        with suppress(OSError, HTTPException, Refusal):
            return holds()
        return False
    return wait_until(once, seconds)


def need(holds: Callable[[], object], what: str, seconds: float = PATIENCE_S) -> None:
    if not within(seconds, holds):
        raise TimeoutError(f"gave up waiting for {what}")


def patiently(ask: Callable[[], Any], is_passing: Callable[[Any], object] = lambda _: False,
              codes: frozenset[str] = PASSING_CODES) -> Any:
    """Asks again after no answer, a refusal with one of `codes`, or an answer that is passing.

    One that lasts comes out in the end, so a wallet that is stuck still fails its test.
    """
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        try:
            if not is_passing(answer := ask()):
                return answer
        except Refusal as refusal:
            if refusal.error["code"] not in codes:
                raise
        except (ConnectionError, HTTPException, ssl.SSLEOFError):
            pass
        time.sleep(0.1)
    return ask()


def is_pending(request: Any) -> bool:
    return bool(request["status"] == "pending")


def call(client: Client, method: str, path: str, body: object = None) -> tuple[int, Any]:
    """A patient `local_host.call`, for a test that wants the status."""
    status, answer = patiently(
        lambda: local_host.call(client, method, path, body),
        lambda reply: reply[0] >= 500 and reply[1]["error"]["code"] in PASSING_CODES)
    return status, answer


def attempt(*words: str | Path) -> subprocess.CompletedProcess[str]:
    """Runs a command that may fail, once. All that it prints is in `stdout`."""
    return subprocess.run([PLEDGER, *words], input="", stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True)


def output_of(*words: str | Path) -> str:
    """Runs a command that calls a wallet or a host, and must succeed."""
    done = patiently(lambda: subprocess.run([PLEDGER, *words], input="", capture_output=True,
                                            text=True),
                     lambda done: done.returncode == 1 and PASSING_WORDS.search(done.stderr))
    if done.returncode != 0:
        raise RuntimeError(f"{words} exited {done.returncode}:\n{done.stdout}{done.stderr}")
    return str(done.stdout)


class Party(Client):
    """A wallet's administrator, or a clerk whom it has hired."""

    waits_out = PASSING_CODES

    def __call__(self, operation_id: str, body: object = None, **parameters: object) -> Any:
        once = super().__call__
        return patiently(lambda: once(operation_id, body, **parameters), codes=self.waits_out)

    def stopped_by(self, *codes: str) -> Self:
        """The same clerk, for a test whose bug is that a call gets one of these refusals."""
        clerk = copy.copy(self)
        clerk.waits_out = self.waits_out - set(codes)
        return clerk

    def hire(self, name: str, *roles: str) -> "Party":
        clerk = copy.copy(self)
        clerk.headers = super().hire(name, *roles).headers
        return clerk

    def enter(self, operation: str, ref: str, amount: str = "", to: str = "",
              wait: int | None = None, **details: object) -> Any:
        """Without `wait`, it is sent until it is no longer pending."""
        fields = {"operation": operation, "ref": ref, "amount": amount, "counterparty": to,
                  "details": details}
        body = {key: value for key, value in fields.items() if value}
        if wait is not None:
            return self("enterRequest", body, wait=wait)
        return patiently(lambda: self("enterRequest", body, wait=60), is_pending, frozenset())

    def outcome(self, operation: str, ref: str) -> Any:
        return patiently(lambda: self("showRequest", operation=operation, ref=ref, wait=60),
                         is_pending, frozenset())

    def commit(self, operation: str, ref: str, amount: str = "", to: str = "",
               **details: object) -> Any:
        answer = self.enter(operation, ref, amount, to, None, **details)
        if answer["status"] != "committed":
            raise RuntimeError(f"{ref} did not commit: {answer}")
        return answer

    def ask_for(self, ref: str, amount: str, **more: object) -> str:
        """Draws and pays to the bank, and gives the payment's id."""
        self("drawAndPay", {"ref": ref, "amount": amount, "counterparty": BANK} | more, wait=60)

        def payment_id() -> Any:
            return (self.outcome("pay", ref).get("payment") or {}).get("id")
        need(payment_id, "the payment")
        return str(payment_id())

    def accept(self, payment: str, **details: object) -> None:
        need(lambda: self("showPayment", id=payment), "the payment to arrive")
        self.commit("accept", payment, "", "", **details)

    def send_rows(self, count: int) -> None:
        """Grants to the firm that are each a row of their own, for its light wallet to fetch."""
        for _ in range(count):
            self.commit("grant", f"G-{time.monotonic_ns()}", "1", FIRM)

    def command(self, *words: str | Path) -> str:
        return output_of(*words, "--login", self.login_file)

    def attempt(self, *words: str | Path) -> subprocess.CompletedProcess[str]:
        done: subprocess.CompletedProcess[str] = patiently(
            lambda: attempt(*words, "--login", self.login_file),
            lambda done: done.returncode == 1 and PASSING_WORDS.search(done.stdout))
        return done

    def readiness(self) -> str:
        """The word of this moment, which on a busy machine may name a passing trouble."""
        answer = local_host.call(self, "GET", "/readyz")[1]
        word: str = answer.decode() if isinstance(answer, bytes) else answer["error"]["code"]
        return word.strip()

    def await_readiness(self, *words: str) -> str:
        word: str = patiently(self.readiness, lambda word: word not in words)
        if word not in words:
            raise TimeoutError(f"the wallet is still {word}, and not {' or '.join(words)}")
        return word

    def standing(self) -> str:
        """Its readiness once no passing trouble hides it."""
        return self.await_readiness("ready", "restored", "recovered")

    def catch_up(self) -> None:
        need(lambda: self("showBalances"), "the wallet to catch up")

    def await_light(self) -> None:
        need(lambda: self("showSession").get("feed") == "light", "the light feed")

    def metric(self, name: str) -> float:
        return float(re.findall(rf"(?m)^pledger_wallet_{name} (\S+)", self("showMetrics"))[0])


def confirm_recovery(*parties: Party) -> None:
    """Each has a few seconds to ask again before the next. Any order must give the same books."""
    for party in parties:
        party.await_readiness("recovered")
        need(lambda: party.attempt("wallet", "confirm-recovery", "--yes").returncode == 0,
             "the confirmation")
        time.sleep(4)
