#include "iso20022/entries.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/time/civil_time.h>
#include <re2/re2.h>

#include "iso20022/account.h"

namespace pledger::iso20022 {
namespace {

constexpr size_t kMostDecimals = 5;
constexpr size_t kMaxIdBytes = 256;  // Each movement has copies of its statement's.

Result<Money> money_in(const Element& element, const std::string& accounts_currency) {
  static const RE2 kDecimal(R"(\+?0*([0-9]{0,18})(?:\.([0-9]{0,5}?)0*)?)");
  static const RE2 kCode("[A-Z]{3}");
  std::string whole;
  std::string decimals;
  if (std::ranges::none_of(element.text, absl::ascii_isdigit) ||
      !RE2::FullMatch(element.text, kDecimal, &whole, &decimals)) {
    return fault_in(element, "is no amount, such as 1250.50, with no sign and at most 5 decimals");
  }
  const std::string& currency = element.currency.empty() ? accounts_currency : element.currency;
  if (!RE2::FullMatch(currency, kCode)) return fault_in(element, "has no currency, such as USD");
  if (decimals.size() < 2) decimals.resize(2, '0');
  return Money{(whole.empty() ? "0" : whole) + "." + decimals, currency};
}

absl::int128 smallest_units_of(const Money& money) {
  const size_t point = money.amount.find('.');
  std::string digits = money.amount.substr(0, point) + money.amount.substr(point + 1);
  digits.resize(point + kMostDecimals, '0');
  absl::int128 units = 0;
  return absl::SimpleAtoi(digits, &units) ? units : 0;
}

Result<bool> is_credit_in(const Element& element) {
  const std::string way = element.text_at({"CdtDbtInd"});
  if (way != "CRDT" && way != "DBIT") return fault_in(element, "has no CdtDbtInd of CRDT or DBIT");
  return way == "CRDT";
}

// The day is the one that the bank wrote, in its own time zone.
Result<std::string> date_in(const Element& entry) {
  const std::string text = entry.text_at({"ValDt/Dt", "ValDt/DtTm", "BookgDt/Dt", "BookgDt/DtTm"});
  std::string date = text.substr(0, 10);
  absl::CivilDay day;
  if (date.empty() ||
      (date.size() == 10 && absl::ParseCivilTime(date, &day) && absl::FormatCivilTime(day) == date))
    return date;
  return fault_in(entry, "has a value date or booking date that is no date, such as 2027-04-08");
}

bool says_it_is_returned(const Element& element) {
  constexpr std::array kReturns{"RRTN", "UPDD", "PRDD", "RPCR", "RCDD", "ARET", "AREV", "XRTN"};
  const std::string reversal = element.text_at({"RvslInd"});
  const Element* details = element.find("RtrInf");
  return reversal == "true" || reversal == "1" || (details && !details->children.empty()) ||
         std::ranges::count(kReturns, element.text_at({"BkTxCd/Domn/Fmly/SubFmlyCd"})) > 0;
}

// Many banks mark a return only as they did in their older formats, or in words.
bool hints_at_a_return(const Element& element) {
  static const RE2 kWords(
      R"((?i)(^|[^\pL\pN])(RETN|RTN|N?RTI|RRTN|REJT|RETURN(ED)?|REJECT(ED|ION)?|REVERS(AL|ED)|)"
      R"(RECALL(ED)?|UNABLE TO APPLY|RETOUR\pL*|STORNO|DEVOLUCI\pL*|)"
      R"(R(UE|Ü|U)CK(UEBERW|ÜBERW|UBERW|BUCH|GABE|LEIT)\pL*)($|[^\pL\pN]))");
  for (const char* path : {"BkTxCd/Prtry/Cd", "AddtlNtryInf", "AddtlTxInf", "RmtInf/Ustrd",
                           "RmtInf/Strd/AddtlRmtInf"}) {
    for (const Element* found : element.all(path)) {
      if (RE2::PartialMatch(found->text, kWords)) return true;
    }
  }
  return false;
}

// A document of no stated type is taken for an invoice.
bool names_other_documents(const Element& remittance) {
  static const RE2 kInvoice("(?i)CINV|MSIN|HIRI|SBIN|AROI|SCOR|RADM|RPIN|ISO|QRR|.*INV.*|");
  for (const char* path : {"RfrdDocInf", "CdtrRefInf"}) {
    for (const Element* document : remittance.all(path)) {
      const std::string type = document->text_at(
          {"Tp/CdOrPrtry/Cd", "Tp/CdOrPrtry/Prtry", "RfrdDocTp/Cd", "CdtrRefTp/Cd"});
      if (!RE2::FullMatch(type, kInvoice)) return true;
    }
  }
  return false;
}

// An amount that stands beside several documents says nothing of any one.
void add_invoices(const Element& remittance, ListedMovement& movement) {
  movement.names_other_documents |= names_other_documents(remittance);
  std::vector<std::string> numbers = remittance.texts_at("RfrdDocInf/Nb");
  if (numbers.empty()) numbers = remittance.texts_at("RfrdDocInf/RfrdDocNb");
  std::ranges::move(remittance.texts_at("AddtlRmtInf"), std::back_inserter(movement.remittance));
  if (numbers.size() > 1) {
    for (std::string& number : numbers) movement.invoices.push_back({{std::move(number)}});
    return;
  }
  Invoice invoice{std::move(numbers)};
  if (std::string ref = id_at(remittance, {"CdtrRefInf/Ref", "CdtrRefInf/CdtrRef"}); !ref.empty())
    invoice.names.push_back(std::move(ref));
  const Element* paid = remittance.find("RfrdDocAmt/RmtdAmt");
  for (const Element* typed : remittance.all("RfrdDocAmt/RmtAmtAndTp")) {  // From version 12.
    if (typed->text_at({"Tp/Cd"}) == "REMI") paid = typed->find("Amt");
  }
  // The payer wrote it, and must not be able to make the bank's statement unreadable.
  if (paid != nullptr)
    invoice.paid = money_in(*paid, movement.money.currency).value_or(Money{"0.00", "XXX"});
  if (!invoice.names.empty()) movement.invoices.push_back(std::move(invoice));
}

void add_bank_ref(std::string ref, Movement& movement) {
  if (!ref.empty() && std::ranges::count(movement.bank_refs, ref) == 0)
    movement.bank_refs.push_back(std::move(ref));
}

void note_instructed_currency(const Element& element, Movement& movement) {
  const Element* asked = element.find("AmtDtls/InstdAmt/Amt");
  if (asked && asked->currency.size() == 3 && asked->currency != movement.money.currency)
    movement.instructed_currency = asked->currency;
}

// Each amount that it states in that currency, the most exact first.
std::vector<const Element*> amounts_in(const Element& details, const std::string& currency) {
  std::vector<const Element*> amounts;
  for (const char* path : {"Amt", "AmtDtls/TxAmt/Amt", "AmtDtls/InstdAmt/Amt"}) {
    const Element* found = details.find(path);
    if (found && found->currency == currency) amounts.push_back(found);
  }
  return amounts;
}

void note_gross(const Element& element, ListedMovement& movement) {
  for (const Element* amount : amounts_in(element, movement.money.currency)) {
    const Result<Money> money = money_in(*amount, movement.money.currency);
    if (money && smallest_units_of(*money) > smallest_units_of(movement.money))
      movement.gross = *money;
  }
}

void add_transaction(const Element& details, ListedMovement& movement) {
  movement.is_reversal |= says_it_is_returned(details);
  movement.may_be_a_reversal |= hints_at_a_return(details);
  movement.transaction_id = id_at(details, {"Refs/TxId"});
  note_gross(details, movement);
  note_instructed_currency(details, movement);
  add_bank_ref(id_at(details, {"Refs/AcctSvcrRef"}), movement);
  movement.ids = {id_at(details, {"Refs/MsgId"}), id_at(details, {"Refs/PmtInfId"}),
                  id_at(details, {"Refs/InstrId"}), id_at(details, {"Refs/EndToEndId"}),
                  absl::AsciiStrToLower(id_at(details, {"Refs/UETR"}))};
  const std::string party = movement.is_credit ? "/Dbtr" : "/Cdtr";
  const std::string parties = "RltdPties" + party;
  const std::string bank = "RltdAgts" + party + "Agt/FinInstnId/";
  movement.party =
      details.text_at({parties + "/Nm", parties + "/Pty/Nm", parties + "/Agt/FinInstnId/Nm"});
  movement.party_account =
      plain_id(id_at(details, {parties + "Acct/Id/IBAN", parties + "Acct/Id/Othr/Id",
                               parties + "Acct/Id/BBAN", parties + "Acct/Id/PrtryAcct/Id"}));
  movement.party_bic = plain_id(id_at(details, {bank + "BIC", bank + "BICFI"}));
  movement.party_routing =
      plain_id(id_at(details, {bank + "ClrSysMmbId/MmbId", bank + "ClrSysMmbId/Id"}));
  movement.remittance = details.texts_at("RmtInf/Ustrd");
  for (const Element* part : details.all("RmtInf/Strd")) add_invoices(*part, movement);
  std::vector<std::string> notes;
  for (const char* path : {"RtrInf/Rsn/Cd", "RtrInf/Rsn/Prtry", "RtrInf/AddtlInf", "AddtlTxInf"})
    std::ranges::move(details.texts_at(path), std::back_inserter(notes));
  if (!movement.note.empty() && std::ranges::count(notes, movement.note) == 0)
    notes.push_back(movement.note);
  movement.note = absl::StrJoin(notes, ". ");
}

// Nothing unless their amounts add up to the entry's.
Result<std::vector<ListedMovement>> split(const ListedMovement& whole,
                                          const std::string& entrys_ref,
                                          std::span<const Element* const> transactions) {
  std::vector<ListedMovement> parts;
  absl::int128 left = smallest_units_of(whole.money);
  for (const Element* details : transactions) {
    const auto amounts = amounts_in(*details, whole.money.currency);
    if (amounts.empty()) return std::vector<ListedMovement>();
    const Result<Money> money = money_in(*amounts.front(), whole.money.currency);
    const auto is_credit = details->find("CdtDbtInd") ? is_credit_in(*details) : whole.is_credit;
    PLEDGER_TRY(money);
    PLEDGER_TRY(is_credit);
    ListedMovement& part = parts.emplace_back(whole);
    part.money = *money;
    part.is_credit = *is_credit;
    part.whole = whole.money;
    add_transaction(*details, part);
    std::erase(part.bank_refs, entrys_ref);
    if (!entrys_ref.empty()) {
      add_bank_ref(entrys_ref + " #" + std::to_string(parts.size()), part);
      part.sum = {entrys_ref, whole.money, whole.is_credit, whole.is_reversal};
    }
    left -= (*is_credit == whole.is_credit ? 1 : -1) * smallest_units_of(*money);
  }
  return left == 0 ? parts : std::vector<ListedMovement>();
}

Result<ListedMovement> whole_of(const Element& entry, const Element& statement) {
  constexpr size_t kMaxNoteBytes = 1000;  // Each of its transactions gets a copy.
  constexpr size_t kMostHeadings = 1000;  // They are searched for each entry.
  if (statement.children.size() > kMostHeadings)
    return fault_in(statement, "has over 1,000 elements beside its entries");
  const std::string account = statement.text_at(
      {"Acct/Id/IBAN", "Acct/Id/Othr/Id", "Acct/Id/BBAN", "Acct/Id/PrtryAcct/Id"});
  const std::string id = statement.text_at({"Id"});
  const std::string status = entry.text_at({"Sts", "Sts/Cd", "Sts/Prtry"});
  const Element* amount = entry.find("Amt");
  if (account.empty()) return fault_in(statement, "names no account before its entries");
  if (std::max(account.size(), id.size()) > kMaxIdBytes)
    return fault_in(statement, "has an id or an account that is far too long");
  if (amount == nullptr) return fault_in(entry, "has no Amt");
  if (status.empty()) return fault_in(entry, "has no Sts, which says whether it is booked");
  const Result<Money> money = money_in(*amount, statement.text_at({"Acct/Ccy"}));
  const Result<bool> is_credit = is_credit_in(entry);
  const Result<std::string> date = date_in(entry);
  PLEDGER_TRY(money);
  PLEDGER_TRY(is_credit);
  PLEDGER_TRY(date);
  ListedMovement whole{{.account = plain_id(account),
                        .statement = id,
                        .money = *money,
                        .is_credit = *is_credit,
                        .is_booked = status == "BOOK",
                        .is_reversal = says_it_is_returned(entry),
                        .date = *date,
                        .note = cut_to(kMaxNoteBytes, entry.text_at({"AddtlNtryInf"}))}};
  whole.is_in_a_notification = statement.name == "Ntfctn";
  whole.page = id_at(statement, {"StmtPgntn/PgNb", "NtfctnPgntn/PgNb"});
  whole.entry_ref = id_at(entry, {"NtryRef"});
  whole.may_be_a_reversal = hints_at_a_return(entry);
  note_instructed_currency(entry, whole);
  return whole;
}

bool counts_several(const Element& entry) {
  uint64_t count = 0;
  return absl::SimpleAtoi(entry.text_at({"NtryDtls/Btch/NbOfTxs", "Btch/NbOfTxs"}), &count) &&
         count > 1;
}

// Charges may make a credit smaller than its only transaction, but nothing makes it larger.
bool is_more_than(const Element& details, const Movement& whole) {
  if (!whole.is_credit) return false;
  if (details.text_at({"CdtDbtInd"}) == "DBIT") return true;
  return std::ranges::any_of(amounts_in(details, whole.money.currency), [&](const Element* amount) {
    const Result<Money> money = money_in(*amount, whole.money.currency);
    return !money || smallest_units_of(*money) < smallest_units_of(whole.money);
  });
}

}  // namespace

std::string cut_to(size_t most_bytes, const std::string& text) {
  size_t kept = std::min(text.size(), most_bytes);
  while ((text[kept] & 0xc0) == 0x80) --kept;
  return text.substr(0, kept);
}

std::string id_at(const Element& element, std::initializer_list<std::string_view> paths) {
  constexpr std::array kNone{"NOTPROVIDED", "NONREF", "NOREF", "NONE", "N/A", "NULL", "UNKNOWN"};
  std::string text = element.text_at(paths);
  const bool is_none = text.size() > kMaxIdBytes || text.find_first_not_of("0-") == text.npos ||
                       std::ranges::count(kNone, plain_id(text)) > 0;
  return is_none ? "" : text;
}

void note_page(const Element& message, std::span<ListedMovement> movements) {
  const std::string page = id_at(message, {"GrpHdr/MsgPgntn/PgNb"});
  for (ListedMovement& movement : movements) {
    if (movement.page.empty()) movement.page = page;
  }
}

Result<> read_entry(const Element& entry, const Element& statement,
                    std::vector<ListedMovement>& out) {
  Result<ListedMovement> whole = whole_of(entry, statement);
  PLEDGER_TRY(whole);
  std::vector<const Element*> transactions = entry.all("NtryDtls/TxDtls");
  if (transactions.empty()) transactions = entry.all("TxDtls");  // As version 1 has them.
  if (out.size() + transactions.size() > kMaxItems) return fail(too_many_items());
  const std::string ref = id_at(entry, {"AcctSvcrRef"});
  if (transactions.size() > 1) {
    auto parts = split(*whole, ref, transactions);
    PLEDGER_TRY(parts);
    std::ranges::move(*parts, std::back_inserter(out));
    if (!parts->empty()) return {};
  }
  whole->is_lump = transactions.size() > 1 || counts_several(entry);
  note_gross(entry, *whole);
  if (transactions.size() == 1) {
    whole->is_lump |= is_more_than(*transactions.front(), *whole);
    add_transaction(*transactions.front(), *whole);
  }
  if (whole->ids.batch.empty())
    whole->ids.batch = id_at(entry, {"NtryDtls/Btch/PmtInfId", "Btch/PmtInfId"});
  if (whole->ids.message.empty())
    whole->ids.message = id_at(entry, {"NtryDtls/Btch/MsgId", "Btch/MsgId"});
  add_bank_ref(ref, *whole);
  out.push_back(std::move(*whole));
  return {};
}

}  // namespace pledger::iso20022
