"""Cases of bugs in what parts do with one validator's or relay's word, and in what a link shows."""

import socket
import struct
import threading
import time
import unittest
from contextlib import suppress
from functools import partial

from bug_case import main, staged
from false_front import Forward, Reply, false_front
from local_cluster import pledger
from promises.envelope import decrypt, encrypt, multiply
from promises.program import PATIENCE_S
from promises.wire import Reader, counted, digest, number
from stage import BANKS_WALLET, FIRMS_WALLET, RELAY, Stage, attempt, need, within

CONFIRMED = 1


def with_checksum(content: bytes) -> bytes:
    crc = 0xffffffff
    for byte in bytes(8) + content:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82f63b78 * (crc & 1)
    return content + number(crc ^ 0xffffffff, 4)


def tap(stage: Stage, wallet: str) -> list[bytearray]:
    """Gathers what the wallet sends on each of its connections to the relay."""
    listener = stage.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    host, port = stage.settings(RELAY)["listen"].split(":")
    sent: list[bytearray] = []

    def pump(source: socket.socket, sink: socket.socket, seen: bytearray) -> None:
        with source, suppress(OSError):
            while data := source.recv(65536):
                seen += data
                sink.sendall(data)

    def accept() -> None:
        with suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection((host, int(port)))
                sent.append(bytearray())
                for ends in ((near, far, sent[-1]), (far, near, bytearray())):
                    threading.Thread(target=pump, args=ends, daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    stage.configure(wallet, relays=[f"127.0.0.1:{listener.getsockname()[1]}"])
    return sent


def size_of_first_encrypted_record(stream: bytearray) -> int:
    kind, size = struct.unpack_from(">B2xH", stream)
    return int(size) if kind == 23 else size_of_first_encrypted_record(stream[5 + size:])


def start_with_liar(stage: Stage) -> tuple[str, threading.Event]:
    """Whenever the event is set, that validator overstates the position in one Confirm."""
    liar, may_lie = stage.validators[0], threading.Event()
    secret = (stage.folder / liar / "keys/secrets").read_bytes()[33:65]

    def overstate(_: str, call: bytes, forward: Forward) -> Reply:
        reply = forward()
        if may_lie.is_set() and call and reply.status == 200:
            shared = digest("pledger.shared", multiply(secret, call[1:33]))
            key = digest("pledger.reply-key", shared, ledger, call[1:33])
            sealed = Reader(reply.body).version()
            plain = decrypt(key, sealed.number(), sealed.counted())
            if plain[0] == CONFIRMED:
                may_lie.clear()
                false = plain[:2] + number(10**9) + plain[10:]
                reply.body = b"\1" + number(1) + counted(encrypt(key, 1, false))
        return reply
    stage.configure(
        RELAY, validators=[false_front(stage, liar, overstate), *stage.addresses[1:]])
    stage.start_all()
    stage.await_status("--may-fail=1")
    ledger = bytes.fromhex(stage.status_of(liar)["ledger"])
    stage.stop(BANKS_WALLET)
    return liar, may_lie


class Bugs(unittest.TestCase):
    @staged(validators=5)
    def test_PEER_8_a_recovery_ignores_a_certificate_that_nobody_signed(self, stage: Stage) -> None:
        stage.start_all()
        stage.firm.commit("draw", "INV-1", "1")
        drafter, sound, liar = stage.validators[:3]
        stage.await_status("--may-fail=2")
        need((stage.folder / drafter / "data/certificate").exists, "a saved certificate")
        stage.kill(*stage.validators)
        stage.start(sound, liar)
        need(lambda: stage.status_of(sound) and stage.status_of(liar), "the witnesses")
        time.sleep(1)
        act, signature, charter = stage.new_path(), stage.new_path(), stage.folder / "charter"
        config = f"--config={stage.config(drafter)}"
        draft = ["recovery", "draft", config, f"--status={stage.status_file}", "--out"]
        pledger(*draft, act)
        pledger("recovery", "sign", act, "--charter", charter, "--keys", stage.keys_of_founder(0),
                "--out", signature)
        pledger("recovery", "enact", act, signature, "--charter", charter)
        # It names seal 1,000,000 and the voters of version 7 of the set, and has no signature.
        (stage.folder / liar / "data/certificate").write_bytes(
            with_checksum(struct.pack("<BIQQ64xI", 1, 0, 7, 1_000_000, 0)))
        steps = [attempt(*draft, stage.new_path()), attempt("recovery", "install", act, config)]
        self.assertEqual([step.stdout for step in steps if step.returncode != 0], [])

    @staged(validators=6)
    def test_PEER_9_one_false_log_drops_nothing_that_sound_disks_hold(self, stage: Stage) -> None:
        stage.start_all()
        stage.await_status("--may-fail=2")
        drafter, *_, liar = survivors = stage.validators[:4]
        need((stage.folder / drafter / "data/certificate").exists, "a saved certificate")
        for index in range(3):  # The last then waits for its seal.
            stage.firm.commit("draw", f"INV-{index}", "1")
            stage.firm.catch_up()
        term = stage.status_of(drafter)["term"]
        stage.firm.commit("draw", "LAST", "1000")
        time.sleep(0.03)
        stage.kill(*stage.validators)
        # Its entries do nothing, and the last is of a term that never was.
        entries = b"".join(struct.pack("<QB", one, 0) for one in [term] * 999 + [term + 99])
        log = struct.pack("<BI?IQQI", 2, 0, False, 0, 0, 0, 1000) + entries + 2 * number(0, 4)
        front = false_front(stage, liar, lambda path, _, forward: (
            Reply(200, body=log) if path == "/v1/testimony" else forward()))
        stage.status_file.write_text(
            stage.status_file.read_text().replace(stage.addresses[3], front))
        time.sleep(1)
        stage.recover(survivors)
        need(lambda: (shown := stage.firm("showRecovery"))["epoch"] == 1 and not shown["checking"],
             "the wallet to check its answers")
        self.assertEqual(stage.firm.standing(), "ready", stage.log(FIRMS_WALLET))

    @staged(validators=3)
    def test_LAG_13_a_wallet_gets_over_one_false_confirm(self, stage: Stage) -> None:
        liar, may_lie = start_with_liar(stage)
        for _ in range(30):  # A start calls a validator at random.
            stage.stop(FIRMS_WALLET)
            may_lie.set()
            stage.start(FIRMS_WALLET)
            if not within(3, lambda: stage.firm.readiness() == "ready"):
                break
        stage.kill(liar)
        is_ready = within(PATIENCE_S, lambda: stage.firm.readiness() == "ready")
        self.assertTrue(is_ready, stage.log(FIRMS_WALLET)[-200:])

    @staged(validators=3)
    def test_LAG_13_a_refusal_gets_over_one_false_confirm(self, stage: Stage) -> None:
        liar, may_lie = start_with_liar(stage)
        for index in range(30):  # A start calls a validator at random.
            stage.stop(FIRMS_WALLET)
            stage.start(FIRMS_WALLET)
            stage.firm.await_readiness("ready")
            too_much = partial(stage.firm.enter, "draw", f"INV-{index}", "9000000", wait=5)
            may_lie.set()
            if too_much()["status"] == "pending" and not may_lie.is_set():
                break
            may_lie.clear()
        stage.kill(liar)
        need(lambda: too_much()["status"] == "refused", "the refusal")
        stage.firm.commit("draw", "NEXT", "1")

    @staged(relays=2)
    def test_LAG_14_a_wallet_pauses_between_polls_that_end_at_once(self, stage: Stage) -> None:
        may_lie = threading.Event()
        polls: list[str] = []

        def deny(path: str, _: bytes, forward: Forward) -> Reply:
            if not (may_lie.is_set() and path.startswith("/v1/seals/")):
                return forward()
            polls.append(path)
            return Reply(204)
        stage.configure(FIRMS_WALLET, relays=[false_front(stage, RELAY, deny),
                                              stage.settings("relays/01")["listen"]])
        stage.start_all()
        may_lie.set()
        for index in range(4):
            stage.firm.commit("draw", f"INV-{index}", "1")
            time.sleep(0.3)
        time.sleep(10)
        self.assertLess(len(polls), 1000)

    @staged()
    def test_LAG_15_a_handshake_hides_the_length_of_a_members_name(self, stage: Stage) -> None:
        stage.start_all()
        stage.stop(BANKS_WALLET, FIRMS_WALLET)
        taps = [tap(stage, BANKS_WALLET), tap(stage, FIRMS_WALLET)]
        stage.start_all()
        short, long = (size_of_first_encrypted_record(sent[0]) for sent in taps)
        self.assertEqual(short, long)

    @staged(validators=3, relays=2)
    def test_LAG_16_a_bank_catches_up_though_the_nearest_validator_lies(self, stage: Stage) -> None:
        relays, may_lie = (RELAY, "relays/01"), threading.Event()

        def answer(part: str, path: str, _: bytes, forward: Forward) -> Reply:
            reply = forward()
            if part != stage.validators[0]:
                time.sleep(0.08)
            elif may_lie.is_set() and reply.status == 200 and path.endswith("/detail"):
                files, reply.body = Reader(reply.body), b""
                while files.at < len(files.data):
                    file = files.counted()
                    reply.body += counted(file[:-1] + bytes([file[-1] ^ 1]))
            return reply
        fronts = [false_front(stage, part, partial(answer, part)) for part in stage.validators]
        for relay in relays:
            stage.configure(relay, validators=fronts)
        stage.start_all()
        stage.stop(BANKS_WALLET)
        for index in range(24):
            stage.firm.commit("draw", f"INV-{index}", "1")
            time.sleep(0.2)
        stage.stop(*relays)  # So that those seals are no longer in their memory.
        stage.start(*relays)
        time.sleep(3)
        may_lie.set()
        stage.start(BANKS_WALLET)
        is_ready = within(PATIENCE_S, lambda: stage.bank.readiness() == "ready")
        self.assertTrue(is_ready, stage.log(BANKS_WALLET)[-200:])


if __name__ == "__main__":
    main()
