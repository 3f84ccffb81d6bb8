"""Plants private values in a real cluster, and looks for them wherever they must not be."""

import base64
import unittest
from pathlib import Path

from keys import decrypt_store, open_exchange, validator_keys
from promises.wire import Genesis
from search import Planted
from story import INVOICE, Story
from tapped_cluster import PACKETS, TappedCluster

TRANSACTION = b"\1\0"  # How a call starts that is a record, and no act.
FETCH_OF_ROW, FETCH_OF_PATH, FETCH_OF_HEADERS = b"\2\0", b"\2\1", b"\2\2"


def kind_of(call: bytes, reply: bytes) -> str:
    if call.startswith(FETCH_OF_ROW):
        end_of_ledger = int.from_bytes(reply[8:16], "little")
        return f"row in a tree of height {end_of_ledger.bit_length()}"
    if call.startswith(FETCH_OF_HEADERS):
        return "headers"
    return "path" if call.startswith(FETCH_OF_PATH) else "answer"


def files_in(*folders: Path) -> list[Path]:
    return [file for folder in folders for file in folder.rglob("*") if file.is_file()]


class SearchTest(unittest.TestCase):
    def test_a_value_is_found_in_each_spelling_and_at_each_offset(self) -> None:
        planted = Planted()
        planted.amount("amount", "73182649501.73")
        planted.text("ref", "Inv-2027-0331")
        cents = 7318264950173
        spellings = {"amount": [b"73182649501.73", b"73,182,649,501.73", b"7318264950173",
                                cents.to_bytes(8, "little"), cents.to_bytes(16, "big")],
                     "ref": [b"Inv-2027-0331", b"INV-2027-0331"]}
        for name, values in spellings.items():
            for value in (b"\xfb" * shift + one + b"\xff" for one in values for shift in range(3)):
                for text in (value, value.hex().encode(), value.hex().upper().encode(),
                             base64.b64encode(value), base64.urlsafe_b64encode(value)):
                    self.assertEqual(planted.found_in(text), {name}, text)
        # The pool's pinned vectors have these bytes for this reference.
        planted.text("packed", "Inv-20270001")
        self.assertEqual(planted.found_in(bytes.fromhex("8ca96b3712245d100445")), {"packed"})
        self.assertEqual(planted.found_in(bytes.fromhex("9ddbd4d4fed401")), {"amount"})
        self.assertEqual(planted.found_in(b"73182649501.74 INV-2027-0332"), set())


class PlantedTest(unittest.TestCase):
    """Each place is also searched for a public invoice, or for some other thing that it must
    hold, so that a capture that is empty or still encrypted fails."""

    cluster: TappedCluster
    story: Story

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = TappedCluster()
        cls.addClassCleanup(cls.cluster.close)
        cls.story = Story(cls.cluster)
        cls.story.play()

    def found_in(self, places: list[bytes]) -> set[str]:
        self.assertTrue(any(places))
        return self.story.planted.found_in(*places)

    def assert_only_public(self, places: list[bytes]) -> None:
        public = Planted()
        public.text("invoice", INVOICE)
        self.assertTrue(public.found_in(*places))
        self.assertEqual(self.found_in(places), set())

    def assert_only_in_key_files(self, folders: list[Path], held: dict[str, set[str]]) -> None:
        files = files_in(*folders)
        for name, secrets in held.items():
            self.assertEqual(self.found_in([one.read_bytes() for one in files if one.name == name]),
                             secrets)
        self.assertEqual(self.found_in([one.read_bytes() for one in files if one.name not in held]),
                         set())

    def exchanges(self) -> list[tuple[bytes, bytes]]:
        ledger = Genesis(self.cluster.folder / "genesis").ledger
        return [open_exchange(ledger, validator_keys(validator)["envelope key"], envelope,
                              reply if reply[:1] == b"\1" else b"")
                for validator in self.cluster.validators
                for heard in self.cluster.taps.heard[f"to {validator.name}"]
                for envelope, reply in heard.http2_exchanges()]

    def test_validators_disks(self) -> None:
        for validator in self.cluster.validators:
            self.assert_only_public([file.read_bytes() for file in files_in(validator / "data")])
        self.assert_only_in_key_files(self.cluster.validators, {"secrets": {"validator's keys"}})

    def test_relays_disks(self) -> None:
        self.assert_only_in_key_files(self.cluster.relays, {})

    def test_wallets_disks_and_backups(self) -> None:
        self.assertTrue(list(self.cluster.folder.glob("wallets/*/data/backups/*/wallet.db")))
        self.assert_only_in_key_files(self.cluster.wallets, {
            "passphrase": {"passphrase"}, "admin.toml": {"first password", "first token"}})

    def test_messages_between_validators(self) -> None:
        self.assert_only_public(self.cluster.taps.bytes_of("peers"))

    def test_what_validators_and_relays_read_inside_tls(self) -> None:
        self.assert_only_public(self.cluster.taps.bytes_of("members"))
        self.assert_only_public([way for validator in self.cluster.validators
                                 for way in self.cluster.taps.bytes_of(f"to {validator.name}")])

    def test_opened_calls_and_replies(self) -> None:
        self.assert_only_public([way for exchange in self.exchanges() for way in exchange])

    def test_validators_are_not_told_who_calls_and_relays_do_not_record_it(self) -> None:
        names = Planted()
        names.text("name", "exporter-0001")
        calls = [bytes(heard.asked) for validator in self.cluster.validators
                 for heard in self.cluster.taps.heard[f"to {validator.name}"]]
        transactions = [call for call, _ in self.exchanges() if call.startswith(TRANSACTION)]
        self.assertEqual(names.found_in(*calls, *transactions), set())
        records = [file.read_bytes() for file in files_in(*self.cluster.relays)]
        records += [self.story.monitoring[f"relay {relay.name}"] for relay in self.cluster.relays]
        self.assertEqual(names.found_in(*records), set())

    def test_all_transactions_have_one_size_and_so_have_all_replies_of_a_kind(self) -> None:
        exchanges = self.exchanges()
        sizes = [len(call) for call, _ in exchanges if call.startswith(TRANSACTION)]
        self.assertGreaterEqual(len(sizes), 11)
        self.assertEqual(len(set(sizes)), 1)
        replies = {(kind_of(call, reply), len(reply)) for call, reply in exchanges if reply}
        self.assertEqual(len(replies), len(dict(replies)), replies)
        self.assertLessEqual({"answer", "path"}, dict(replies).keys())

    def test_packets(self) -> None:
        packets = self.cluster.taps.bytes_of(PACKETS)
        opened = self.cluster.taps.bytes_of("peers")
        self.assertGreater(sum(map(len, packets)), sum(map(len, opened)))
        self.assertEqual(self.found_in(packets), set())
        self.assertFalse(any(b"exporter-0001" in way for way in packets))

    def test_logs_metrics_and_complaints(self) -> None:
        logs = self.cluster.logs()
        self.assertIn(" debug ", logs)
        self.assertEqual(self.found_in([logs.encode()]), set())
        self.assertEqual(self.found_in(list(self.story.monitoring.values())), set())
        self.assertEqual(self.found_in(self.story.complaints), set())

    def test_the_search_finds_what_clerks_and_their_wallets_say_inside_tls(self) -> None:
        derived = {name for name in self.story.planted.names.values()
                   if name.startswith(("bank-", "exporter-", "pair ", "validator"))}
        in_viewing_key = {f"exporter-0001 {name}"
                          for name in ("authority", "nullifier key", "own key", "exchange key")}
        never_said = derived - in_viewing_key | {"passphrase", "first password"}
        self.assertEqual(self.found_in(self.cluster.taps.bytes_of("clerks")),
                         set(self.story.planted.names.values()) - never_said)

    def test_the_search_finds_what_a_store_holds_once_it_is_decrypted(self) -> None:
        plain = decrypt_store(self.cluster.wallets[2] / "data/wallet.db",
                              self.story.keys[2]["store key"], self.cluster.folder.parent / "plain")
        found = self.found_in([plain])
        self.assertLessEqual({"draw that is committed", "ref of draw that is refused",
                              "grant that is committed", "clerk's name"}, found)
        self.assertFalse({"clerk's password", "clerk's token", "exporter-0001 seed"} & found)


if __name__ == "__main__":
    unittest.main()
