"""Makes TypeScript clients from docs/openapi.yaml as it is, and uses one on real wallets."""

import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from bank_clerks import BANK, MILL
from described import Client
from local_cluster import SOURCE, running_cluster
from promises.program import PATIENCE_S

SPECIFICATION = SOURCE / "docs/openapi.yaml"
GENERATORS: dict[str, list[str | Path]] = {
    "types.ts": ["openapi-typescript", SPECIFICATION, "--output", "types.ts"],
    "orval.ts": ["orval", "--input", SPECIFICATION, "--output", "orval.ts", "--client", "fetch"],
    "swagger.ts": ["swagger-typescript-api", "generate", "--path", SPECIFICATION, "--output", ".",
                   "--name", "swagger.ts", "--generate-union-enums"]}
UNTYPED = re.compile(r"(?m)^.*\w\??: (any|unknown|object|Record<string, never>)(\[\])?;$")


class ClientsTest(unittest.TestCase):
    folder: Path

    @classmethod
    def run_tool(cls, name: str | Path, *arguments: str | Path) -> None:
        done = subprocess.run([cls.folder / "node_modules/.bin" / name, *arguments], text=True,
                              cwd=cls.folder, capture_output=True, timeout=3 * PATIENCE_S)
        assert done.returncode == 0, done.stdout + done.stderr

    @classmethod
    def setUpClass(cls) -> None:
        tools = subprocess.run([SOURCE / "scripts/install-npm", "tests/clients"], check=True,
                               text=True, stdout=subprocess.PIPE).stdout.strip()
        if not tools:
            raise unittest.SkipTest("the generators could not be installed")
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        (cls.folder / "node_modules").symlink_to(Path(tools) / "node_modules")
        shutil.copy(Path(__file__).with_name("invoice.ts"), cls.folder)
        for command in GENERATORS.values():
            cls.run_tool(*command)
        swagger = cls.folder / "swagger.ts"
        swagger.write_text(swagger.read_text().replace("// @ts-nocheck", ""))
        cls.run_tool("tsc", "--strict", "--skipLibCheck", "--target", "es2022", "--module",
                     "node16", "--types", "node", "invoice.ts", *GENERATORS)

    def test_no_field_is_left_untyped(self) -> None:
        for name in GENERATORS:
            text = (self.folder / name).read_text()
            # These are the generators' own: the headers of an answer, and the HTTP client.
            text = re.sub(r"\[name: string\]: unknown;|(?s:type QueryParamsType.*?class Api<)",
                          "", text)
            self.assertEqual([found[0].strip() for found in UNTYPED.finditer(text)], [], name)

    def test_one_takes_an_invoice_from_its_draw_to_its_repayment(self) -> None:
        cluster = self.enterContext(running_cluster(exporters=1))
        authorities = self.folder / "authorities.pem"
        authorities.write_text("".join(
            cluster.login_file(name).with_name("authority.pem").read_text()
            for name in (MILL, BANK)))
        logins = [cluster.login(name)[key] for name in (MILL, BANK) for key in ("wallet", "token")]
        printed = subprocess.run(["node", self.folder / "invoice.js", *logins], check=True,
                                 env={**os.environ, "NODE_EXTRA_CA_CERTS": str(authorities)},
                                 text=True, stdout=subprocess.PIPE, timeout=PATIENCE_S).stdout
        self.assertEqual(printed, "committed\n")


class PairsTest(unittest.TestCase):
    def test_a_call_of_many_takes_a_draw_and_pay_as_its_own_route_does(self) -> None:
        borrower = Client(self.enterContext(running_cluster(exporters=1)).login_file(MILL))
        pair = {"ref": "A", "amount": "10.00", "counterparty": BANK}
        entry = {"operation": "draw-and-pay", **pair}
        entries = [entry, entry, {**entry, "amount": "11"}, {**entry, "ref": "B", "amount": "5"},
                   {**entry, "ref": "C", "amount": "99000000"},
                   {**entry, "ref": "D", "counterparty": None}]
        lines = sorted(borrower("enterRequests", {"requests": entries}, wait=60),
                       key=lambda line: int(line["index"]))
        self.assertEqual(
            [line["body"].get("error", {}).get("code") or
             (line["body"]["status"], line["body"]["repeat"]) for line in lines],
            [("committed", False), ("committed", True), "conflict", ("committed", False),
             "over_line", "bad_counterparty"])
        again = borrower("drawAndPay", pair)
        self.assertEqual([again["draw"]["repeat"], again["pay"]["receipt"]],
                         [True, lines[0]["body"]["receipt"]])
        balances = borrower("showBalances")
        self.assertEqual([balances["drawn"], balances["cash"]], ["15.00", "0.00"])


if __name__ == "__main__":
    unittest.main()
