#include "iso20022/bank_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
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

// The reason that stands for an OrgnlMsgNmId which is no pain.001, such as that of a recall.
constexpr std::string_view kAnswerTo = "in answer to ";

bool answers_another_message(const Status& status) {
  return std::ranges::any_of(status.reasons,
                             [](const std::string& one) { return one.starts_with(kAnswerTo); });
}

// It begins as that of the batch or the message around it. Banks put a status at one level and its
// reason at another, so it keeps all of their reasons, and their status unless it has its own.
Status status_in(const Element& element, Status::Scope scope, std::string_view code,
                 Status status) {
  constexpr size_t kMostReasons = 10;  // Of each level. Each transfer may get a copy.
  constexpr size_t kMaxReasonBytes = 1000;
  status.scope = scope;
  if (std::string own = element.text_at({code}); !own.empty()) status.code = std::move(own);
  if (status.ids.batch.empty()) status.ids.batch = id_at(element, {"OrgnlPmtInfId"});
  std::vector<std::string> reasons;
  const std::string original = element.text_at({"OrgnlMsgNmId"});
  if (!id_at(element, {"OrgnlMsgNmId"}).empty() &&
      !absl::StrContains(absl::AsciiStrToLower(original), "pain.001"))
    reasons.push_back(std::string(kAnswerTo) + original);
  // Version 2 has StsRsn for Rsn, and AddtlStsRsnInf for AddtlInf.
  for (const char* path :
       {"StsRsnInf/Rsn/Cd", "StsRsnInf/Rsn/Prtry", "StsRsnInf/StsRsn/Cd", "StsRsnInf/StsRsn/Prtry"})
    std::ranges::move(element.texts_at(path), std::back_inserter(reasons));
  if (reasons.size() > kMostReasons) {
    reasons.resize(kMostReasons);
    reasons.back() = "and more";
  }
  for (const std::string& reason : reasons) {
    std::string kept = cut_to(kMaxReasonBytes / kMostReasons, reason);
    if (std::ranges::count(status.reasons, kept) == 0) status.reasons.push_back(std::move(kept));
  }
  std::vector<std::string> lines;
  for (const char* path : {"StsRsnInf/AddtlInf", "StsRsnInf/AddtlStsRsnInf"})
    std::ranges::move(element.texts_at(path), std::back_inserter(lines));
  const std::string note = cut_to(kMaxReasonBytes, absl::StrJoin(lines, " "));
  if (!note.empty() && note != status.note) status.note += (status.note.empty() ? "" : " ") + note;
  return status;
}

Result<> read_report(const Element& report, std::vector<Status>& out) {
  const Element* group = report.find("OrgnlGrpInfAndSts");
  if (group == nullptr) return fault_in(report, "has no OrgnlGrpInfAndSts");
  const auto add = [&](Status status) {
    const bool says_something =
        !status.code.empty() || (status.scope == Status::Scope::transfer &&
                                 (!status.reasons.empty() || !status.note.empty()));
    if (says_something && out.size() <= kMaxItems) out.push_back(std::move(status));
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
    if (batch->find("PmtInfSts") != nullptr || of_batch.reasons != of_message.reasons ||
        of_batch.note != of_message.note)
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
  static const RE2 kWords(
      "(?i)dupl|doppel|doublon|dubbel|already|previous|unique|twice|bereits|d.j. ");
  return std::ranges::find_first_of(reasons, kCodes) != reasons.end() ||
         RE2::PartialMatch(absl::StrJoin(reasons, " ") + " " + note, kWords);
}

bool Status::is_plain_rejection() const {
  // ISO's codes for a fault in an account, a bank, an amount, a party, a date, the file's form or a
  // regulator's data, and for a cancellation by the sender. Those for duplicates are left out
  // above.
  static const RE2 kFault("(AC|AG|AM|BE|CH|DS|DT|FF|RC|RR)[0-9]{2}|CNOR|DNOR|CURR|CUST|FOCR|TM01");
  static const RE2 kUnspecified("NARR|MS02|MS03");
  if (!is_rejection() || is_about_a_duplicate()) return false;
  bool has_a_fault = false;
  for (const std::string& reason : reasons) {
    if (RE2::FullMatch(reason, kUnspecified)) continue;
    if (!RE2::FullMatch(reason, kFault)) return false;
    has_a_fault = true;
  }
  // Words that no code explains may say anything.
  return has_a_fault || note.empty();
}

bool Status::is_progress() const {
  static const RE2 kOnItsWay("RCVD|PDNG|PATC|ACTC|ACCP|ACFC|ACIS|ACPD|ACSP|ACWC|ACWP");
  return (means_paid(code) || RE2::FullMatch(code, kOnItsWay)) && !answers_another_message(*this);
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
