#include "iso20022/credit_transfer.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include "base/bytes.h"

namespace pledger::iso20022 {
namespace {

// Paths are as for Element.
class XmlWriter {
 public:
  void within(std::string_view path, const auto& write_contents, std::string_view attributes = "") {
    const size_t slash = path.find('/');
    const std::string_view name = path.substr(0, slash);
    line(fmt::format("<{}{}>", name, attributes));
    ++depth_;
    slash == path.npos ? write_contents() : within(path.substr(slash + 1), write_contents);
    --depth_;
    line(fmt::format("</{}>", name));
  }

  // It writes nothing for an empty text.
  void leaf(std::string_view path, const std::string& text, std::string_view attributes = "") {
    if (text.empty()) return;
    const size_t slash = path.rfind('/');
    // XML has no way to write the last two.
    const std::string escaped = absl::StrReplaceAll(
        text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\uFFFE", "?"}, {"\uFFFF", "?"}});
    const auto write = [&] {
      line(fmt::format("<{0}{1}>{2}</{0}>", path.substr(slash + 1), attributes, escaped));
    };
    slash == path.npos ? write() : within(path.substr(0, slash), write);
  }

  std::string take() { return std::move(text_); }

 private:
  void line(const std::string& text) { text_.append(depth_, ' ').append(text).push_back('\n'); }

  std::string text_ = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  size_t depth_ = 0;
};

void write_holder(XmlWriter& out, std::string_view name, const Account& account) {
  out.within(name, [&] {
    out.leaf("Nm", account.holder);
    if (account.town.empty()) return;
    out.within("PstlAdr", [&] {
      out.leaf("TwnNm", account.town);
      out.leaf("Ctry", account.country);
    });
  });
}

void write_account(XmlWriter& out, std::string_view name, const Account& account) {
  out.within(name,
             [&] { out.leaf(account.iban.empty() ? "Id/Othr/Id" : "Id/IBAN", account.id()); });
}

bool names_its_bank(const Account& account) {
  return !account.bic.empty() || !account.routing.empty();
}

void write_bank(XmlWriter& out, const std::string& name, const Account& account) {
  out.within(name + "/FinInstnId", [&] {
    if (!names_its_bank(account)) out.leaf("Othr/Id", "NOTPROVIDED");
    out.leaf("BICFI", account.bic);
    if (account.routing.empty()) return;
    out.within("ClrSysMmbId", [&] {
      out.leaf("ClrSysId/Cd", "USABA");
      out.leaf("MmbId", account.routing);
    });
  });
}

void write_transfer(XmlWriter& out, const Transfer& transfer) {
  out.within("PmtId", [&] {
    out.leaf("InstrId", transfer.instruction_id);
    out.leaf("EndToEndId", transfer.end_to_end_id);
    out.leaf("UETR", transfer.uetr);
  });
  out.leaf("Amt/InstdAmt", to_string(transfer.amount), fmt::format(" Ccy=\"{}\"", kCurrency));
  if (names_its_bank(transfer.creditor)) write_bank(out, "CdtrAgt", transfer.creditor);
  write_holder(out, "Cdtr", transfer.creditor);
  write_account(out, "CdtrAcct", transfer.creditor);
  out.leaf("RmtInf/Ustrd", transfer.remittance);
}

void write_totals(XmlWriter& out, std::span<const Batch> batches) {
  size_t count = 0;
  notes::Amount sum;
  for (const Batch& batch : batches) {
    count += batch.transfers.size();
    for (const Transfer& transfer : batch.transfers) sum += transfer.amount;
  }
  out.leaf("NbOfTxs", std::to_string(count));
  out.leaf("CtrlSum", to_string(sum));
}

void write_batch(XmlWriter& out, const Account& debtor, const Batch& batch) {
  out.leaf("PmtInfId", batch.id);
  out.leaf("PmtMtd", "TRF");
  out.leaf("BtchBookg", "false");  // So that a statement shows each transfer by itself.
  write_totals(out, {&batch, 1});
  out.leaf("ReqdExctnDt/Dt", batch.date);
  write_holder(out, "Dbtr", debtor);
  write_account(out, "DbtrAcct", debtor);
  write_bank(out, "DbtrAgt", debtor);
  for (const Transfer& transfer : batch.transfers)
    out.within("CdtTrfTxInf", [&] { write_transfer(out, transfer); });
}

}  // namespace

std::string write_initiation(const Initiation& initiation) {
  XmlWriter out;
  const absl::Time created = absl::FromUnixMillis(static_cast<int64_t>(initiation.created_ms));
  const auto write_message = [&] {
    out.within("GrpHdr", [&] {
      out.leaf("MsgId", initiation.id);
      out.leaf("CreDtTm", absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", created, absl::UTCTimeZone()));
      write_totals(out, initiation.batches);
      out.leaf("InitgPty/Nm", initiation.debtor.holder);
    });
    for (const Batch& batch : initiation.batches)
      out.within("PmtInf", [&] { write_batch(out, initiation.debtor, batch); });
  };
  out.within("Document/CstmrCdtTrfInitn", write_message,
             " xmlns=\"urn:iso:std:iso:20022:tech:xsd:pain.001.001.09\"");
  return out.take();
}

std::string uetr_of(std::array<uint8_t, 16> bytes) {
  bytes[6] = (bytes[6] & 0x0f) | 0x40;
  bytes[8] = (bytes[8] & 0x3f) | 0x80;
  std::string text = to_hex(bytes);
  for (const size_t at : {20, 16, 12, 8}) text.insert(at, "-");
  return text;
}

}  // namespace pledger::iso20022
