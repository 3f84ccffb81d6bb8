// For tests: banks' files, from the inside out.
#pragma once

#include <string>

namespace pledger::iso20022 {

inline constexpr const char* kBanksIban = "DE89370400440532013000";
inline constexpr const char* kMillsIban = "GB82WEST12345698765432";

// A path is as for Element. It gives nothing if there are no contents.
inline std::string xml(std::string_view path, const std::string& contents) {
  if (contents.empty()) return "";
  const size_t slash = path.find('/');
  const std::string name(path.substr(0, slash));
  return "<" + name + ">" +
         (slash == path.npos ? contents : xml(path.substr(slash + 1), contents)) + "</" + name +
         ">";
}

inline std::string money(const std::string& name, const std::string& amount,
                         const std::string& currency = "USD") {
  return "<" + name + " Ccy=\"" + currency + "\">" + amount + "</" + name + ">";
}

struct TestEntry {
  std::string amount;
  std::string ref{};  // The bank's.
  std::string text{};
  std::string date = "2027-01-15";
  std::string way = "CRDT";
  std::string status = "BOOK";
  std::string currency = "USD";
  std::string payer = kMillsIban;
  std::string refs{};  // These four are XML.
  std::string structured{};
  std::string beside{};
  std::string details{};  // In place of all that it would have.

  operator std::string() const {  // NOLINT(google-explicit-constructor)
    const std::string own =
        xml("TxDtls", xml("Refs", refs) + xml("RltdPties/DbtrAcct/Id/IBAN", payer) +
                          xml("RmtInf", xml("Ustrd", text) + structured));
    return xml("Ntry", money("Amt", amount, currency) + xml("CdtDbtInd", way) + beside +
                           xml("Sts/Cd", status) + xml("ValDt/Dt", date) + xml("AcctSvcrRef", ref) +
                           xml("NtryDtls", details.empty() ? own : details));
  }
};

inline std::string invoice(const std::string& number, const std::string& paid = "") {
  return xml("Strd", xml("RfrdDocInf/Nb", number) +
                         (paid.empty() ? "" : xml("RfrdDocAmt", money("RmtdAmt", paid))));
}

inline std::string statement(const std::string& entries, const std::string& id = "S1",
                             const std::string& account = kBanksIban) {
  return xml("Document/BkToCstmrStmt",
             xml("GrpHdr/MsgId", id) +
                 xml("Stmt", xml("Id", id) + xml("Acct/Id/IBAN", account) + entries));
}

inline std::string notification(const std::string& entries, const std::string& id = "N1") {
  return xml("Document/BkToCstmrDbtCdtNtfctn/Ntfctn",
             xml("Id", id) + xml("Acct/Id/IBAN", kBanksIban) + entries);
}

inline std::string transfer_status(const std::string& end_to_end, const std::string& code,
                                   const std::string& reason = "") {
  return xml("TxInfAndSts", xml("OrgnlEndToEndId", end_to_end) + xml("TxSts", code) +
                                xml("StsRsnInf/Rsn/Cd", reason));
}

inline std::string status_report(const std::string& message, const std::string& group_code,
                                 const std::string& transfers = "") {
  return xml("Document/CstmrPmtStsRpt",
             xml("OrgnlGrpInfAndSts", xml("OrgnlMsgId", message) + xml("GrpSts", group_code)) +
                 xml("OrgnlPmtInfAndSts", transfers));
}

}  // namespace pledger::iso20022
