"""Cases of bugs in which a wallet, a relay or a recovery's drafter leans on a few validators."""

import ctypes
import ssl
import struct
import threading
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from http.client import HTTPSConnection
from unittest import TestCase

from bug_case import main, staged
from false_front import Forward, Reply, false_front
from promises.chain import HEADER_BYTES
from promises.envelope import SODIUM, encrypt, multiply
from promises.program import PATIENCE_S
from promises.wire import FORMAT, MARK, Reader, counted, digest, number
from stage import BANKS_WALLET, FIRMS_WALLET, RELAY, Party, Stage, attempt, day, need, within

Alter = Callable[[str, bytes, Forward], Reply]

RELAYS = (RELAY, "relays/01")
HEADER_END = 1 + HEADER_BYTES[FORMAT]
LARGEST_OTHER_CALL = 3000  # A transaction's is larger.
COMMITTED, STALE_ROOT = 0, 1
EMPTY_LIST = bytes(4)


def pass_on(_path: str, _body: bytes, forward: Forward) -> Reply:
    return forward()


def delayed(seconds: float, _path: str, _body: bytes, forward: Forward) -> Reply:
    time.sleep(seconds)
    return forward()


def place_near(stage: Stage, relays: tuple[str, ...], *near: Alter) -> None:
    """The first validators answer through these, and the rest are 80 ms further away."""
    far: list[Alter] = [partial(delayed, 0.08)] * (len(stage.validators) - len(near))
    fronts = [false_front(stage, part, alter)
              for part, alter in zip(stage.validators, [*near, *far])]
    for relay in relays:
        stage.configure(relay, validators=fronts)


def first_file(stage: Stage, path: str) -> tuple[bytes, dict[str, str]]:
    """Of the first validator's true reply, with the reply's headers."""
    tls = ssl.create_default_context(cafile=stage.folder / "validators/00/keys/authority.pem")
    with closing(HTTPSConnection(stage.addresses[0], context=tls)) as connection:
        connection.request("GET", path)
        reply = connection.getresponse()
        return Reader(reply.read()).counted(), dict(reply.getheaders())


def secrets_of_liar(stage: Stage) -> bytes:
    return (stage.folder / stage.validators[0] / "keys/secrets").read_bytes()


def make_seals(party: Party, count: int) -> None:
    for _ in range(count):
        party.commit("draw", f"INV-{time.monotonic_ns()}", "1")
        time.sleep(0.25)


def longest_wait(party: Party, draws: int, enough_s: int) -> float:
    """Enters a draw every second or so, until one has waited that long."""
    entered: dict[str, float] = {}
    longest = 0.0
    for index in range(draws):
        entered[ref := f"INV-{index}"] = time.monotonic()
        party.enter("draw", ref, "1", wait=0)
        time.sleep(1.3)
        entered = {ref: at for ref, at in entered.items()
                   if party("showRequest", operation="draw", ref=ref)["status"] == "pending"}
        longest = max([longest, *(time.monotonic() - at for at in entered.values())])
        if longest >= enough_s:
            break
    return longest


def recover_with_a_longer_log(stage: Stage, years_ahead: int = 0, term: int | None = None) -> None:
    """One of three survivors adds an entry that closes an empty seal to the end of its true log.

    The draft must be refused in its name, and the others then recover without it.
    """
    stage.start_all()
    stage.await_status("--may-fail=2")
    make_seals(stage.firm, 3)
    stage.firm.catch_up()
    time.sleep(2)
    stage.await_level()
    *_, liar = survivors = stage.validators[:3]
    date = int(time.time() + years_ahead * 365 * 86_400) * 1000
    entry = (struct.pack("<QB", term or stage.status_of(liar)["term"], 2)
             + counted(struct.pack("<BQ?", 1, date, True)))
    stage.kill(*stage.validators)

    def lengthen(path: str, _: bytes, forward: Forward) -> Reply:
        reply = forward()
        if path == "/v1/testimony":
            reader = Reader(reply.body).version(2)
            for _certificate in reader.each():
                reader.take(84)
                reader.take(66 * reader.number(4))
            reader.take(21)
            before, entries = reader.since(0), reader.number(4)
            # The log of an idle ledger comes with no batches, and a small one has no shards.
            reply.body = (before + number(entries + 1, 4) + reply.body[reader.at:-8] + entry
                          + 2 * EMPTY_LIST)
        return reply
    stage.status_file.write_text(stage.status_file.read_text().replace(
        stage.addresses[2], false_front(stage, liar, lengthen)))
    stage.start(*survivors[1:])
    need(lambda: all(map(stage.status_of, survivors[1:])), "the other validators")
    draft = attempt("recovery", "draft", "--config", stage.config(survivors[0]),
                    "--status", stage.status_file, "--out", act := stage.new_path())
    if act.exists() or "--without validator-02" not in draft.stdout:
        raise AssertionError(draft.stdout)
    stage.stop(*survivors[1:])
    stage.recover(survivors[:2], "--without", "validator-02")


def draw_until_a_false_verdict(stage: Stage, verdict: int) -> str:
    """One validator gives it once, with a position that is far ahead, and is then killed."""
    liar, may_lie = stage.validators[0], threading.Event()

    def overstate(_: str, call: bytes, forward: Forward) -> Reply:
        if not may_lie.is_set() or len(call) <= LARGEST_OTHER_CALL:
            return forward()
        may_lie.clear()
        if verdict == COMMITTED:
            forward()
        shared = digest("pledger.shared", multiply(secrets_of_liar(stage)[33:65], call[1:33]))
        key = digest("pledger.reply-key", shared, ledger, call[1:33])
        false = struct.pack("<BBQ56x", 0, verdict, 10**9)
        return Reply(200, body=b"\1" + number(1) + counted(encrypt(key, 1, false)))
    stage.configure(RELAY, validators=[false_front(stage, liar, overstate), *stage.addresses[1:]])
    stage.start_all()
    stage.await_status("--may-fail=1")
    ledger = bytes.fromhex(stage.status_of(liar)["ledger"])
    for index in range(150):  # A start calls a validator at random.
        stage.stop(FIRMS_WALLET)
        stage.start_all()
        may_lie.set()
        began = time.monotonic()
        answer = stage.firm.enter("draw", ref := f"INV-{index}", "1", wait=5)
        # Another validator's true reply may have come first.
        was_misled = answer["receipt"] == {"position": 10**9} or time.monotonic() - began > 3
        if not may_lie.is_set() and was_misled:
            break
    else:
        raise AssertionError("the wallet never took the false verdict")
    stage.kill(liar)
    return ref


class Bugs(TestCase):
    @staged(validators=5)
    def test_PEER_10_one_witness_cannot_move_the_ledgers_time(self, stage: Stage) -> None:
        recover_with_a_longer_log(stage, years_ahead=50)
        need(lambda: stage.firm.commit("draw", "AFTER", "1"), "a commit in the new epoch")
        stage.firm.catch_up()
        newest = stage.firm.command("wallet", "history")[:10]
        self.assertLessEqual(newest, day(1))

    @staged(validators=5)
    def test_PEER_11_a_recovery_commits_though_one_witness_names_the_last_term(
            self, stage: Stage) -> None:
        recover_with_a_longer_log(stage, term=2**64 - 1)
        stage.firm.enter("draw", "AFTER", "1", wait=0)
        has_committed = within(120, lambda: stage.firm(
            "showRequest", operation="draw", ref="AFTER")["status"] == "committed")
        self.assertTrue(has_committed, stage.status())

    @staged(validators=5, relays=2)
    def test_PEER_12_an_uncertified_seal_does_not_stop_a_bank(self, stage: Stage) -> None:
        may_lie = threading.Event()
        public, secret, signature = (ctypes.create_string_buffer(size) for size in (32, 64, 64))
        SODIUM.crypto_sign_seed_keypair(public, secret, secrets_of_liar(stage)[1:33])

        def make_up(path: str, _: bytes, forward: Forward) -> Reply:
            is_asked = may_lie.is_set() and path.endswith("/scan/certified")
            if not (is_asked and 1 < (seal := int(path.split("/")[3])) < 15):
                return forward()
            before = first_file(stage, f"/v1/seals/{seal - 1}/1/header")[0][1:]
            # It has no rows and no changes, and one act that is nonsense.
            lists = EMPTY_LIST + number(1, 4) + bytes(40) + counted(b"x") + EMPTY_LIST
            header = (MARK + number(seal) + digest("pledger.seal", before) + before[48:112]
                      + digest("pledger.part", b"\0", lists, EMPTY_LIST) + before[144:])
            message = digest("pledger.feed", digest("pledger.seal", header))
            SODIUM.crypto_sign_detached(signature, None, message, ctypes.c_ulonglong(32), secret)
            return Reply(200, {"Seal-Signature": (b"\1" + number(0, 4) + signature.raw).hex()},
                         counted(bytes([FORMAT]) + header + EMPTY_LIST + lists) + counted(b""))
        stage.configure(BANKS_WALLET, relays=[false_front(stage, RELAY, make_up),
                                              stage.settings("relays/01")["listen"]])
        stage.start_all()
        make_seals(stage.firm, 1)
        stage.bank.catch_up()
        stage.stop(BANKS_WALLET)
        make_seals(stage.firm, 24)
        may_lie.set()
        stage.start(BANKS_WALLET)
        time.sleep(5)
        may_lie.clear()
        is_ready = within(PATIENCE_S, lambda: stage.bank.readiness() == "ready")
        self.assertTrue(is_ready, stage.bank.readiness())

    @staged(validators=3)
    def test_PEER_13_a_draw_gets_over_a_false_position_in_an_abort(self, stage: Stage) -> None:
        ref = draw_until_a_false_verdict(stage, STALE_ROOT)
        answer = stage.firm.enter("draw", ref, "1")
        self.assertEqual(answer["status"], "committed")

    @staged(validators=3)
    def test_PEER_13_balances_get_over_a_false_position_in_a_commit(self, stage: Stage) -> None:
        draw_until_a_false_verdict(stage, COMMITTED)
        has_balances = within(PATIENCE_S, lambda: stage.firm("showBalances"))
        self.assertTrue(has_balances, stage.firm.readiness())

    @staged(validators=7)
    def test_LAG_18_a_wallet_passes_over_near_validators_with_full_disks(
            self, stage: Stage) -> None:
        place_near(stage, (RELAY,), pass_on, pass_on, pass_on)
        stage.configure(FIRMS_WALLET, relays=[false_front(stage, RELAY, partial(delayed, 0.1))])
        for part in stage.validators[:3]:
            stage.configure(part, disk_reserve_mib=10**7)
        stage.start_all()
        time.sleep(5)
        waited = longest_wait(stage.firm, 60, 15)
        self.assertLess(waited, 15)

    @staged(validators=3)
    def test_LAG_19_a_wallet_leaves_a_validator_that_answers_429(self, stage: Stage) -> None:
        def refuse(_: str, call: bytes, forward: Forward) -> Reply:
            return Reply(429) if len(call) > LARGEST_OTHER_CALL else forward()
        place_near(stage, (RELAY,), refuse)
        stage.start_all()
        waited = longest_wait(stage.firm, 60, 15)
        self.assertLess(waited, 15)

    @staged(validators=3, relays=2)
    def test_LAG_20_a_light_wallet_catches_up_though_the_nearest_validator_lies(
            self, stage: Stage) -> None:
        may_lie = threading.Event()

        def end_of_cover(summary: bytes) -> int:
            return HEADER_END + 20 + 32 * Reader(summary[HEADER_END + 16:]).number(4)

        def begin_cover_early(path: str, _: bytes, forward: Forward) -> Reply:
            reply = forward()
            if not (may_lie.is_set() and "/summary" in path and reply.status == 200):
                return reply
            files = Reader(reply.body)
            true = files.counted()
            first, last = int(path.split("/")[3]), Reader(true[1 + len(MARK):]).number()
            longer, headers = first_file(
                stage, f"/v1/seals/{first - 1}/{last - first + 2}/summary/certified")
            base = reply.headers["Summary-Base"][:64] + headers["Summary-Base"][64:]
            false = longer[:end_of_cover(longer)] + true[end_of_cover(true):]
            return Reply(200, reply.headers | {"Summary-Base": base},
                         counted(false) + reply.body[files.at:])
        place_near(stage, RELAYS, begin_cover_early)
        stage.configure(FIRMS_WALLET, feed="light")
        stage.start_all()
        make_seals(stage.bank, 8)
        stage.firm.await_light()
        make_seals(stage.firm, 1)
        stage.firm.catch_up()
        stage.stop(FIRMS_WALLET)
        make_seals(stage.bank, 24)
        stage.stop(*RELAYS)  # So that those seals are no longer in their memory.
        stage.start(*RELAYS)
        time.sleep(3)
        may_lie.set()
        stage.start(FIRMS_WALLET)
        is_ready = within(PATIENCE_S, lambda: stage.firm.readiness() == "ready")
        self.assertTrue(is_ready, stage.log(FIRMS_WALLET)[-200:])


if __name__ == "__main__":
    main()
