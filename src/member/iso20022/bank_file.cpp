#include "iso20022/bank_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "iso20022/entries.h"

namespace pledger::iso20022 {
namespace {

// Version 1 of each has a suffix, or the message's number for its name.
std::string_view kind_named(std::string_view name) {
  if (name.starts_with("BkToCstmrStmt")) return "camt.053";
  if (name.starts_with("BkToCstmrDbtCdtNtfctn")) return "camt.054";
  if (name == "CstmrPmtStsRpt" || name.starts_with("pain.002.")) return "pain.002";
  return "";
}

void add_status(const Element& element, Status::Scope scope, SendersIds ids, std::string_view code,
                std::vector<Status>& out) {
  Status status{scope, std::move(ids), element.text_at({code})};
  if (status.code.empty()) return;
  for (const char* path : {"StsRsnInf/Rsn/Cd", "StsRsnInf/Rsn/Prtry", "StsRsnInf/StsRsn/Cd"})
    std::ranges::move(element.texts_at(path), std::back_inserter(status.reasons));
  status.note = absl::StrJoin(element.texts_at("StsRsnInf/AddtlInf"), " ");
  out.push_back(std::move(status));
}

void add_transfer_status(const Element& transfer, SendersIds ids, std::vector<Status>& out) {
  if (ids.batch.empty()) ids.batch = id_at(transfer, {"OrgnlPmtInfId"});
  ids.instruction = id_at(transfer, {"OrgnlInstrId"});
  ids.end_to_end = id_at(transfer, {"OrgnlEndToEndId"});
  ids.uetr = absl::AsciiStrToLower(id_at(transfer, {"OrgnlUETR"}));
  add_status(transfer, Status::Scope::transfer, std::move(ids), "TxSts", out);
}

Result<> read_report(const Element& report, std::vector<Status>& out) {
  const Element* group = report.find("OrgnlGrpInfAndSts");
  if (group == nullptr) return fault_in(report, "has no OrgnlGrpInfAndSts");
  const SendersIds of_message{id_at(*group, {"OrgnlMsgId"})};
  for (const Element* transfer : report.all("TxInfAndSts"))
    add_transfer_status(*transfer, of_message, out);
  for (const Element* batch : report.all("OrgnlPmtInfAndSts")) {
    const SendersIds of_batch{of_message.message, id_at(*batch, {"OrgnlPmtInfId"})};
    for (const Element* transfer : batch->all("TxInfAndSts"))
      add_transfer_status(*transfer, of_batch, out);
    add_status(*batch, Status::Scope::batch, of_batch, "PmtInfSts", out);
  }
  add_status(*group, Status::Scope::message, of_message, "GrpSts", out);
  return {};
}

Error of_another_kind(const Element& root) {
  const Element* document = root.name == "Document" ? &root : root.find("Document");
  const bool has_message = document != nullptr && !document->children.empty();
  const std::string name = (has_message ? document->children.front() : root).name.substr(0, 64);
  const std::string_view what = name.starts_with("BkToCstmrAcctRpt")
                                    ? "camt.052, an intraday report whose entries may yet change"
                                : name == "CstmrCdtTrfInitn" ? "pain.001, which goes to the hub"
                                                             : "of another kind";
  return {"bad_document", fmt::format("the wallet reads camt.053, camt.054 and pain.002, and this "
                                      "file is {} ({})",
                                      what, name)};
}

}  // namespace

Error too_many_items() {
  return {"too_large", fmt::format("the file has over {} entries: have it split", kMaxItems)};
}

bool Status::is_about_a_duplicate() const {
  constexpr std::array kCodes{"AM05", "DUPL", "DU01", "DU02", "DU03", "DU04", "DU05", "RF01"};
  return std::ranges::find_first_of(reasons, kCodes) != reasons.end();
}

Result<BankFile> read_bank_file(ByteView file) {
  BankFile read;
  const auto take = [&](const Element& element, const Element& parent) -> Result<bool> {
    if (element.name == "Ntry") {
      // Those of another message are dropped too, so that its kind is what refuses it.
      if (parent.name == "Stmt" || parent.name == "Ntfctn")
        PLEDGER_TRY(read_entry(element, parent, read.movements));
    } else if (const std::string_view kind = kind_named(element.name); !kind.empty()) {
      if (kind == "pain.002") PLEDGER_TRY(read_report(element, read.statuses));
      if (read.kind.empty()) read.id = id_at(element, {"GrpHdr/MsgId"});
      if (read.kind.empty()) read.kind = kind;
    } else {
      return false;
    }
    if (read.movements.size() + read.statuses.size() > kMaxItems) return fail(too_many_items());
    return true;
  };
  const Result<Element> rest = read_xml(file, take);
  PLEDGER_TRY(rest);
  if (read.kind.empty()) return fail(of_another_kind(*rest));
  std::ranges::stable_sort(read.statuses, std::greater(), &Status::scope);
  return read;
}

}  // namespace pledger::iso20022
