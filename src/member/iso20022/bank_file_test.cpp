#include "iso20022/bank_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "iso20022/credit_transfer.h"
#include "iso20022/test_files.h"

namespace pledger::iso20022 {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::vector<Movement> movements_in(const std::string& file) {
  const BankFile read = read_bank_file(as_bytes(file)).value();
  return {read.movements.begin(), read.movements.end()};
}
Movement only(const std::string& entry) {
  const std::vector<Movement> all = movements_in(statement(entry));
  EXPECT_EQ(all.size(), 1U);
  return all.at(0);
}
std::string refusal_of(const std::string& file) {
  const Result<BankFile> read = read_bank_file(as_bytes(file));
  return read ? "" : read.error().code + ": " + read.error().message;
}
std::string transaction(const std::string& amount, const std::string& more = "") {
  return xml("TxDtls", more + money("Amt", amount));
}

TEST(BankFile, ACreditHasItsPayerAndItsInvoices) {
  const Movement credit =
      only(TestEntry{.amount = "1250.5",
                     .ref = "B-1",
                     .text = "thanks &amp;\n   goodbye",
                     .refs = xml("EndToEndId", "NOTPROVIDED"),
                     .structured = invoice("INV-7", "1000") + invoice("INV-8")});
  EXPECT_EQ(credit, (Movement{.account = kBanksIban,
                              .statement = "S1",
                              .money = {"1250.50", "USD"},
                              .is_credit = true,
                              .is_booked = true,
                              .date = "2027-01-15",
                              .bank_refs = {"B-1"},
                              .party_account = kMillsIban,
                              .invoices = {{{"INV-7"}, Money{"1000.00", "USD"}}, {{"INV-8"}}},
                              .remittance = {"thanks & goodbye"}}));
}

TEST(BankFile, PrefixesEnvelopesAndEncodingsMakeNoDifference) {
  const std::string plain = statement(TestEntry{.amount = "5", .ref = "B", .text = "Müller"});
  const std::string prefixed = absl::StrReplaceAll(plain, {{"</", "</ns2:"}, {"<", "<ns2:"}});
  const std::string latin = absl::StrReplaceAll(plain, {{"ü", "\xfc"}});
  std::string wide = "\xff\xfe";
  for (const char c : latin) wide += {c, '\0'};
  for (const std::string& file :
       {prefixed, xml("BizMsg", xml("AppHdr/Fr", "bank") + plain), "\xef\xbb\xbf" + plain,
        "<?xml version='1.0' encoding='ISO-8859-1'?>" + latin, wide,
        absl::StrReplaceAll(plain, {{"<Sts><Cd>BOOK</Cd></Sts>", "<Sts>BOOK</Sts>"}})}) {
    EXPECT_EQ(movements_in(file), movements_in(plain)) << file;
  }
}

TEST(BankFile, AmountsAreReadExactlyOrRefused) {
  for (const auto& [text, amount] : {std::pair{"10", "10.00"},
                                     {"010.500", "10.50"},
                                     {".5", "0.50"},
                                     {"7.", "7.00"},
                                     {"+100", "100.00"},
                                     {"0", "0.00"},
                                     {"1.00500", "1.005"}}) {
    EXPECT_EQ(only(TestEntry{text}).money.amount, amount);
  }
  for (const char* text : {"1,50", "-1", "1e3", ".", "1 000", "1.000001", "1234567890123456789"})
    EXPECT_THAT(refusal_of(statement(TestEntry{text})), HasSubstr("line 1: Amt is no amount"));
}

TEST(BankFile, NothingThatAPayerWritesMakesAStatementUnreadable) {
  std::string remark = "x";
  while (remark.size() < 5000) remark += "é";
  const Movement credit = only(TestEntry{
      .amount = "1", .structured = invoice("A", "-1,00"), .beside = xml("AddtlNtryInf", remark)});
  EXPECT_EQ(credit.invoices.at(0).paid.value().currency, "XXX");
  EXPECT_EQ(credit.note, remark.substr(0, 999));
}

TEST(BankFile, AnEntryIsSplitOnlyIfItsTransactionsAddUp) {
  TestEntry entry{.amount = "30", .ref = "B"};
  entry.details = transaction("10", xml("Refs/AcctSvcrRef", "T1")) +
                  transaction("25", xml("Refs/AcctSvcrRef", "B")) +
                  transaction("5", xml("CdtDbtInd", "DBIT"));
  const std::vector<Movement> parts = movements_in(statement(entry));
  ASSERT_EQ(parts.size(), 3U);
  EXPECT_THAT(parts[0].bank_refs, ElementsAre("T1", "B #1"));
  EXPECT_THAT(parts[1].bank_refs, ElementsAre("B #2"));
  EXPECT_EQ(parts[1].money.amount, "25.00");
  EXPECT_FALSE(parts[2].is_credit);

  entry.amount = "29.99";
  EXPECT_TRUE(only(entry).is_lump);
  entry.details = xml("Btch", xml("PmtInfId", "P") + xml("NbOfTxs", "2"));
  EXPECT_TRUE(only(entry).is_lump);
  EXPECT_EQ(only(entry).ids.batch, "P");
}

TEST(BankFile, EachWayOfMarkingAReturnIsKnown) {
  EXPECT_FALSE(only(TestEntry{.amount = "1", .beside = xml("RvslInd", "false")}).is_reversal);
  for (const std::string& mark :
       {xml("RvslInd", "true"), xml("RvslInd", "1"), xml("BkTxCd/Domn/Fmly/SubFmlyCd", "RRTN")}) {
    EXPECT_TRUE(only(TestEntry{.amount = "1", .beside = mark}).is_reversal) << mark;
  }
  const Movement returned =
      only(TestEntry{.amount = "1", .details = xml("TxDtls/RtrInf/Rsn/Cd", "AC04")});
  EXPECT_TRUE(returned.is_reversal);
  EXPECT_EQ(returned.note, "AC04");
}

TEST(BankFile, StatusesComeNarrowestFirst) {
  const std::string report = status_report("M", "PART", transfer_status("E", "RJCT", "AM05"));
  const std::vector<Status> statuses = read_bank_file(as_bytes(report)).value().statuses;
  EXPECT_THAT(
      statuses,
      ElementsAre(
          Status{Status::Scope::transfer, {.message = "M", .end_to_end = "E"}, "RJCT", {"AM05"}},
          Status{Status::Scope::message, {.message = "M"}, "PART"}));
  EXPECT_TRUE(statuses.at(0).is_about_a_duplicate());
}

TEST(BankFile, ARefusalNamesItsCause) {
  const std::string good = statement(TestEntry{"1"});
  std::string deep;
  for (size_t level = 0; level <= kMaxDepth; ++level) deep += "<a>";
  const std::vector<std::pair<std::string, const char*>> cases{
      {"", "no element found"},
      {good.substr(0, good.size() - 9), "must be whole XML"},
      {"PK\x03\x04", "not zipped"},
      {"<?xml version='1.0' encoding='NO-SUCH-8'?>" + good, "unknown encoding"},
      {"<!DOCTYPE d [<!ENTITY e SYSTEM 'no-such-file'>]>" + good, "DOCTYPE"},
      {statement(TestEntry{.amount = "1", .text = "&e;"}), "undefined entity"},
      {xml("Document/BkToCstmrAcctRpt/Rpt", TestEntry{"1"}), "camt.052"},
      {"<html/>", "of another kind (html)"},
      {statement(TestEntry{"1"}, "S", ""), "names no account"},
      {statement(TestEntry{.amount = "1", .date = "2027-02-30"}), "no date"},
      {statement(TestEntry{.amount = "1", .way = "UP"}), "CdtDbtInd"},
      {statement(TestEntry{.amount = "1", .status = ""}), "no Sts"},
      {statement(TestEntry{.amount = "1", .currency = ""}), "no currency"},
      {deep, "too_large"},
      {xml("a", std::string(kMaxTextBytes + 1, 'x')), "too_large"}};
  for (const auto& [file, cause] : cases) EXPECT_THAT(refusal_of(file), HasSubstr(cause));
}

TEST(Account, CheckDigitsCatchASlip) {
  EXPECT_EQ(check_account({" Mill  Ltd", "gb82 west 1234 5698 7654 32"}),
            (Account{"Mill Ltd", kMillsIban}));
  EXPECT_TRUE(check_account({.holder = "Mill", .number = "1234", .routing = "021000021"}));
  for (const Account& bad : std::vector<Account>{{"Mill", "GB82WEST12345698765423"},
                                                 {"", kMillsIban},
                                                 {"Mill\u202E", kMillsIban},
                                                 {std::string(141, 'm'), kMillsIban},
                                                 {"Mill", kMillsIban, "1234"},
                                                 {"Mill", "", "1234"},
                                                 {"Mill", "", "1234", "DEUT"},
                                                 {"Mill", "", "1234", "", "021000012"},
                                                 {"Mill", kMillsIban, "", "", "", "Leeds"}}) {
    EXPECT_FALSE(check_account(bad)) << bad.holder << bad.id();
  }
}

TEST(Account, ANumberAtAnotherBankIsAnotherAccount) {
  const Account account{"Mill", "", "1234", "CHASUS33"};
  EXPECT_TRUE(is_account(account, "12 34", "CHASUS33XXX"));
  EXPECT_TRUE(is_account(account, "1234", ""));
  EXPECT_FALSE(is_account(account, "1234", "BOFAUS3N"));
}

TEST(CreditTransfer, TextStaysText) {
  const std::string odd = "A&B </Ustrd> ]]> \"é\"";
  const Account holder{odd, kMillsIban};
  const Transfer transfer{"I", "E", uetr_of({}), {1250}, holder, odd};
  const std::string file =
      write_initiation({"M", 0, holder, {{"B", "2027-01-15", {transfer, transfer}}}});
  const Element root = read_xml(as_bytes(file), [](auto&, auto&) { return false; }).value();
  const Element& batch = *root.find("CstmrCdtTrfInitn/PmtInf");
  EXPECT_THAT(batch.texts_at("CdtTrfTxInf/RmtInf/Ustrd"), ElementsAre(odd, odd));
  EXPECT_EQ(batch.text_at({"Dbtr/Nm"}), odd);
  EXPECT_EQ(batch.text_at({"CtrlSum"}), "25.00");
  EXPECT_EQ(batch.text_at({"CdtTrfTxInf/PmtId/UETR"}), "00000000-0000-4000-8000-000000000000");
}

}  // namespace
}  // namespace pledger::iso20022
