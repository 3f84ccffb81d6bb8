"""No call or command succeeds while it passes over a part of its input or its output."""

import json
import re
import shlex
import subprocess
import unittest
from contextlib import closing

from described import DESCRIPTION, HOSTS_TAGS, OPERATIONS
from local_cluster import pledger
from promises.program import PLEDGER
from wallet_case import WalletCase

# These routes would complain of a missing body before they came to the query.
READ_FIRST = {"sell": {"invoice": "A", "face_value": "1", "max_bids": 1}, "bid": {"rate": "1"},
              "closeAuction": {"winner": None}}


class NothingIgnoredTest(WalletCase):
    exporters = 5

    def send(self, method: str, target: str, body: object = None) -> tuple[int, str]:
        with closing(self.admin.connect()) as connection:
            connection.request(method, re.sub(r"\{\w+\}", "1", target),
                               None if body is None else json.dumps(body), self.admin.headers)
            response = connection.getresponse()
            return response.status, response.read().decode() if response.status >= 400 else ""

    def test_every_route_refuses_a_name_that_it_does_not_know(self) -> None:
        roles = DESCRIPTION["components"]["schemas"]["Roles"]["items"]["enum"]
        self.admin("changeClerk", {"roles": roles}, name="admin")
        for name, operation in OPERATIONS.items():
            if HOSTS_TAGS & {*operation.get("tags", [])}:
                continue  # tests/hosting tries these.
            method, path = operation["method"], operation["path"]
            required = "&operation=draw&ref=A" if name == "showRequest" else ""
            answers = [self.send(method, f"{path}?colour=red{required}", READ_FIRST.get(name))]
            if "requestBody" not in operation and path.startswith("/v1/"):
                answers.append(self.send(method, path, {"colour": "red"}))
            for status, text in answers:
                with self.subTest(name):
                    self.assertEqual((status, "colour" in text), (400, True), text)

    def test_a_parameter_that_is_given_twice_is_refused(self) -> None:
        status, text = self.send("GET", "/v1/history?status=refused&status=committed")
        self.assertEqual((status, "twice" in text), (400, True), text)

    def test_a_cursor_that_this_ledger_never_gave_is_refused(self) -> None:
        for ref in "AB":
            self.admin("enterRequest", {"operation": "draw", "ref": ref, "amount": "1"}, wait=60)
        newest, older = (one["sequence"] for one in self.admin("showHistory", limit=2)["entries"])
        self.assertIn('"B"', self.admin("streamEvents", after=older))
        for foreign in (newest + 5_000_000, newest - 1):
            for path in ("/v1/events", "/v1/history"):
                self.assertEqual(self.send("GET", f"{path}?after={foreign}")[0], 400)

    def test_a_command_fails_if_its_output_was_not_written(self) -> None:
        rows = self.folder / "rows.csv"
        rows.write_text("reference,operation,amount\n" +
                        "".join(f"INV-{row},draw,{row}.25\n" for row in range(300)))
        pledger("import", rows, "--login", self.login)
        for words in (["--version"], ["config", "wallet"],
                      ["wallet", "seed", "--config", str(self.config)],
                      ["wallet", "balances", "--login", str(self.login)],
                      ["wallet", "statement", "--login", str(self.login)]):
            for output, cause in ((">/dev/full", "No space"), (">&-", "Bad file descriptor")):
                with self.subTest(words[:2] + [output]):
                    done = subprocess.run(f"exec {shlex.join([PLEDGER, *words])} {output}",
                                          shell=True, capture_output=True, text=True)
                    self.assertEqual(done.returncode, 1)
                    self.assertIn("the output could not be written", done.stderr)
                    self.assertTrue(cause in done.stderr or words == ["--version"], done.stderr)

    def test_a_byte_order_mark_is_no_part_of_a_password_or_passphrase(self) -> None:
        file, password = self.folder / "password.txt", "a long test password"
        add = ["wallet", "clerks", "add", "ana", "--roles=enter", f"--password-file={file}",
               f"--login={self.login}"]
        file.write_text(password + "\r\n", "utf-16")
        self.assertIn("not UTF-8", pledger(*add, exits=1).stderr)
        file.write_text(password + "\r\n", "utf-8-sig")
        pledger(*add)
        self.admin("signIn", {"name": "ana", "password": password})
        seed = pledger("wallet", "seed", "--config", self.config).stdout
        passphrase = self.folder / "passphrase"
        passphrase.write_text(passphrase.read_text(), "utf-8-sig")
        self.assertEqual(pledger("wallet", "seed", "--config", self.config).stdout, seed)


if __name__ == "__main__":
    unittest.main()
