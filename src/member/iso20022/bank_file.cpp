#include "iso20022/bank_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <re2/re2.h>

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

// It begins as that of the batch or the message around it, whose reasons hold unless it has its
// own.
Status status_in(const Element& element, Status::Scope scope, std::string_view code,
                 Status status) {
  constexpr size_t kMostReasons = 10;  // Each transfer may get a copy.
  constexpr size_t kMaxReasonBytes = 1000;
  status.scope = scope;
  status.code = element.text_at({code});
  if (status.ids.batch.empty()) status.ids.batch = id_at(element, {"OrgnlPmtInfId"});
  std::vector<std::string> reasons;
  for (const char* path : {"StsRsnInf/Rsn/Cd", "StsRsnInf/Rsn/Prtry", "StsRsnInf/StsRsn/Cd"})
    std::ranges::move(element.texts_at(path), std::back_inserter(reasons));
  const std::string note = absl::StrJoin(element.texts_at("StsRsnInf/AddtlInf"), " ");
  if (reasons.empty() && note.empty()) return status;
  reasons.resize(std::min(reasons.size(), kMostReasons));
  for (std::string& reason : reasons) reason = cut_to(kMaxReasonBytes / kMostReasons, reason);
  status.reasons = std::move(reasons);
  status.note = cut_to(kMaxReasonBytes, note);
  return status;
}

Result<> read_report(const Element& report, std::vector<Status>& out) {
  const Element* group = report.find("OrgnlGrpInfAndSts");
  if (group == nullptr) return fault_in(report, "has no OrgnlGrpInfAndSts");
  const auto add = [&](Status status) {
    if (!status.code.empty() && out.size() <= kMaxItems) out.push_back(std::move(status));
  };
  const auto add_transfers = [&](const Element& parent, const Status& around) {
    for (const Element* transfer : parent.all("TxInfAndSts")) {
      Status status = status_in(*transfer, Status::Scope::transfer, "TxSts", around);
      status.ids.instruction = id_at(*transfer, {"OrgnlInstrId"});
      status.ids.end_to_end = id_at(*transfer, {"OrgnlEndToEndId"});
      status.ids.uetr = absl::AsciiStrToLower(id_at(*transfer, {"OrgnlUETR"}));
      add(std::move(status));
    }
  };
  const Status of_message = status_in(*group, Status::Scope::message, "GrpSts",
                                      {{}, {id_at(*group, {"OrgnlMsgId"})}, ""});
  add_transfers(report, of_message);
  for (const Element* batch : report.all("OrgnlPmtInfAndSts")) {
    const Status of_batch = status_in(*batch, Status::Scope::batch, "PmtInfSts", of_message);
    add_transfers(*batch, of_batch);
    add(of_batch);
  }
  add(of_message);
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
  // Many banks say so only in words, or in codes of their own.
  static const RE2 kWords("(?i)dupli|doppel|doublon|already");
  return std::ranges::find_first_of(reasons, kCodes) != reasons.end() ||
         RE2::PartialMatch(absl::StrJoin(reasons, " ") + " " + note, kWords);
}

Result<BankFile> read_bank_file(ByteView file) {
  BankFile read;
  size_t earlier = 0;  // The movements of earlier messages.
  const auto take = [&](const Element& element, const Element& parent) -> Result<bool> {
    if (element.name == "Ntry") {
      // Those of another message are dropped too, so that its kind is what refuses it.
      if (parent.name == "Stmt" || parent.name == "Ntfctn")
        PLEDGER_TRY(read_entry(element, parent, read.movements));
    } else if (const std::string_view kind = kind_named(element.name); !kind.empty()) {
      note_page(element, std::span(read.movements).subspan(earlier));
      earlier = read.movements.size();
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
