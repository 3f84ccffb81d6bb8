"""A payment hub and the bank behind it. It shares no code with the wallet, and reads with lxml."""

import copy
import os
import subprocess
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from functools import cache
from pathlib import Path
from typing import Any
from xml.sax.saxutils import escape

from lxml import etree

from local_cluster import SOURCE

ISO = "urn:iso:std:iso:20022:tech:xsd:"
OWN_ACCOUNT = {"holder": "Bank & Söhne <Trade>", "iban": "DE89370400440532013000"}


@cache
def debians_files() -> Path | None:
    printed = subprocess.run([SOURCE / "scripts/install-iso20022"], check=True, text=True,
                             stdout=subprocess.PIPE).stdout.strip()
    return Path(printed) if printed else None


def own_files() -> Path | None:
    """A folder with pain.001.001.09.xsd, which Debian lacks, and any banks' files to try."""
    return Path(folder) if (folder := os.environ.get("PLEDGER_ISO20022")) else None


def as_version_5(document: Any) -> Any:
    """All that the wallet writes is the same in that version, but for these two elements."""
    older = copy.deepcopy(document)
    for uetr in older.findall(".//{*}UETR"):
        uetr.getparent().remove(uetr)
    for day in older.findall(".//{*}ReqdExctnDt"):
        day.text = day.findtext("{*}Dt")
        day.remove(day.find("{*}Dt"))
    return etree.fromstring(etree.tostring(older).replace(b"001.001.09", b"001.001.05"))


@dataclass
class Transfer:
    message: str
    instruction: str
    end_to_end: str
    amount: Decimal
    creditor: str
    account: str
    remittance: str


def read_initiation(xml: str, debtor: str = OWN_ACCOUNT["holder"]) -> list[Transfer]:
    document = etree.fromstring(xml.encode())
    assert document.tag == f"{{{ISO}pain.001.001.09}}Document"
    if folder := own_files():
        etree.XMLSchema(file=str(folder / "pain.001.001.09.xsd")).assertValid(document)
    if folder := debians_files():
        schema = etree.XMLSchema(file=str(folder / "pain.001.001.05.xsd"))
        schema.assertValid(as_version_5(document))
    for part in document.iterfind("{*}CstmrCdtTrfInitn/*"):
        scope = document if part.tag.endswith("GrpHdr") else part
        amounts = [Decimal(one.text) for one in scope.iterfind(".//{*}InstdAmt[@Ccy='USD']")]
        assert (int(part.findtext("{*}NbOfTxs")), Decimal(part.findtext("{*}CtrlSum"))) == (
            len(amounts), sum(amounts))
        assert scope.findtext(".//{*}Dbtr/{*}Nm") == debtor
    return [Transfer(document.findtext(".//{*}MsgId"), one.findtext(".//{*}InstrId"),
                     one.findtext(".//{*}EndToEndId"), Decimal(one.findtext(".//{*}InstdAmt")),
                     one.findtext("{*}Cdtr/{*}Nm"),
                     "".join(one.find("{*}CdtrAcct").itertext()).strip(),
                     one.findtext(".//{*}Ustrd"))
            for one in document.iterfind(".//{*}CdtTrfTxInf")]


def element(path: str, *contents: str) -> str:
    name, _, rest = path.partition("/")
    inner = element(rest, *contents) if rest else "".join(contents)
    return f"<{name}>{inner}</{name}>" if any(contents) else ""


def message(kind: str, name: str, message_id: str, body: str) -> bytes:
    header = element("GrpHdr", element("MsgId", message_id))
    return f'<Document xmlns="{ISO}{kind}">{element(name, header, body)}</Document>'.encode()


@dataclass
class Entry:
    ref: str
    day: date
    amount: Decimal  # Below zero for a debit.
    end_to_end: str = "NOTPROVIDED"
    payer: str = ""
    text: str = ""
    invoices: tuple[tuple[str, Decimal], ...] = ()

    def xml(self, status: str) -> str:
        invoices = (element("Strd", element("RfrdDocInf/Nb", escape(name)),
                            element("RfrdDocAmt", f'<RmtdAmt Ccy="USD">{paid}</RmtdAmt>'))
                    for name, paid in self.invoices)
        return element(
            "Ntry", f'<Amt Ccy="USD">{abs(self.amount)}</Amt>',
            element("CdtDbtInd", "CRDT" if self.amount > 0 else "DBIT"), status,
            element("ValDt/Dt", str(self.day)), element("AcctSvcrRef", self.ref),
            element("NtryDtls/TxDtls", element("Refs/EndToEndId", self.end_to_end),
                    element("RltdPties/DbtrAcct/Id/IBAN", self.payer),
                    element("RmtInf", element("Ustrd", escape(self.text)), *invoices)))


def listing(name: str, entries: list[Entry], status: str) -> str:
    return (element("Id", name) + element("Acct/Id/IBAN", OWN_ACCOUNT["iban"]) +
            "".join(entry.xml(status) for entry in entries))


def statement(name: str, entries: list[Entry]) -> bytes:
    body = element("Stmt", listing(name, entries, element("Sts", "BOOK")))
    return message("camt.053.001.02", "BkToCstmrStmt", name, body)


def notification(entry: Entry, status: str = "BOOK") -> bytes:
    body = element("Ntfctn", listing(entry.ref, [entry], element("Sts/Cd", status)))
    return message("camt.054.001.08", "BkToCstmrDbtCdtNtfctn", entry.ref, body)


def rejection(transfer: Transfer, reason: str) -> bytes:
    status = element("OrgnlPmtInfAndSts/TxInfAndSts", element("OrgnlInstrId", transfer.instruction),
                     element("OrgnlEndToEndId", transfer.end_to_end), element("TxSts", "RJCT"),
                     element("StsRsnInf/Rsn/Cd", reason))
    return message("pain.002.001.03", "CstmrPmtStsRpt", transfer.instruction,
                   element("OrgnlGrpInfAndSts/OrgnlMsgId", transfer.message) + status)
