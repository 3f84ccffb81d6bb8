// Writes the first inputs of bank_file_fuzzer into the folder that it is given.
#include "base/files.h"
#include "iso20022/test_files.h"

int main(int count, char** arguments) {
  using namespace pledger;
  using namespace pledger::iso20022;
  if (count != 2) return 2;
  const std::string transaction =
      xml("TxDtls", xml("Refs", xml("AcctSvcrRef", "T") + xml("UETR", "u")) + money("Amt", "1.5") +
                        xml("CdtDbtInd", "CRDT") + xml("RtrInf/Rsn/Cd", "AC04") +
                        xml("AmtDtls/InstdAmt", money("Amt", "2", "EUR")));
  const std::array files{
      statement(TestEntry{.amount = "12.50", .ref = "B", .text = "INV-7 &amp; é"}),
      statement(TestEntry{.amount = "3", .ref = "B", .details = transaction + transaction}),
      notification(TestEntry{.amount = "3", .structured = invoice("A", "1") + invoice("B")}),
      status_report("M", "PART", xml("PmtInfSts", "ACCP") + transfer_status("E", "RJCT", "AM05")),
      "<?xml version='1.0' encoding='ISO-8859-1'?><!DOCTYPE d [<!ENTITY e 'x'>]>" + statement("")};
  for (size_t index = 0; index < files.size(); ++index) {
    const auto path = std::filesystem::path(arguments[1]) / std::to_string(index);
    if (!write_file(path, as_bytes(files.at(index)))) return 1;
  }
}
