#include "contracts/pool/api/hub/invoice_names.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <set>

namespace pledger::hub {
namespace {

// The loans, then "!" and what is missing, then "?" and what is stray.
std::string reading_of(const std::string& text) {
  const std::set<std::string> loans{
      "INV-7", "INV-9", "INV-123", "A1234", "EXP 2027 15", "15",       "1",        "101",
      "102",   "103",   "1002",    "2027",  "ALPHA",       "EXP-5501", "EXP-5502", "EXP-5502A"};
  const iso20022::Movement credit{
      .money = {"4000.00", "USD"}, .date = "2027-01-15", .remittance = absl::StrSplit(text, '\n')};
  const NamesInText names = names_in_text(credit, [&](const std::string& ref) -> Result<bool> {
                              return loans.contains(ref);
                            }).value();
  return absl::StrJoin(names.refs, ",") + (names.missing ? " !" + *names.missing : "") +
         (names.stray ? " ?" + *names.stray : "");
}

void expect_readings(std::initializer_list<std::pair<const char*, const char*>> cases) {
  for (const auto& [text, reading] : cases) EXPECT_EQ(reading_of(text), reading) << text;
}

TEST(InvoiceNames, AreWholeWordsAndNeverAStrayDigit) {
  expect_readings({{"Paying (inv-7).", "INV-7"},
                   {"/INV/A1234/ROC/55", "A1234"},
                   {"for EXP 2027 15 only", "EXP 2027 15"},
                   {"Invoice 15", "15"},
                   {"alpha", "ALPHA"},
                   {"paying INV-1\n23", "INV-123"},
                   {"part 1 of INV-9", "INV-9 ?1"},
                   {"part 2 of INV-9", "INV-9"},
                   {"INV-70", " ?INV-70"},
                   {"", ""}});
}

TEST(InvoiceNames, AListIsReadToItsEnd) {
  expect_readings({{"Invoices 101, 102, 103", "101,102,103"},
                   {"Invoice no. 101 & 102 and alpha, thanks", "101,102,ALPHA"},
                   {"Invoices 101, 104", "101 !104"},
                   {"Invoices 101 to 103", "101,103 !the invoices before 103"},
                   {"Settles invoices EXP-5501 and EXP-5\n502\nMill Ltd", "EXP-5501,EXP-5502"},
                   {"EXP-5501 and EXP-\n5502", "EXP-5501,EXP-5502"},
                   {"EXP-5502\nA payment", "EXP-5502A ?EXP-5502"}});
}

TEST(InvoiceNames, EveryOtherNumberIsExplainedOrReported) {
  expect_readings({{"Invoice 987 of 4 January 2027", " !987"},
                   {"Fees 2027", " ?2027"},
                   {"Invoice 2027", "2027"},
                   {"Purchase order no 1002", " ?1002"},
                   {"INV-7 PO 7002", "INV-7"},
                   {"INV-7 dated Jan 15th, 2027", "INV-7"},
                   {"Our payment of invoice INV-7 dated 2027-01-05", "INV-7"},
                   {"Re INV-7, 2/3", "INV-7"},
                   {"INV-7 instalment 2 of 12", "INV-7"},
                   {"INV-7 paying $4,000.00.", "INV-7"},
                   {"INV-7 paying 3000.00", "INV-7 ?3000.00"},
                   {"INV-7 with 88", "INV-7 ?88"}});
}

TEST(InvoiceNames, TextsWithOtherNumbersAreOfOtherWires) {
  EXPECT_TRUE(is_one_text({"INV-7 with thanks"}, {"/REMI/inv-7 with thanks/"}));
  EXPECT_TRUE(is_one_text({"INV-7 with thanks"}, {"INV-7 with tha"}));
  EXPECT_TRUE(is_one_text({"Paying INV-", "7"}, {"Paying INV-7"}));
  EXPECT_FALSE(is_one_text({"Our payment of invoice INV-7"}, {"Our payment of invoice INV-7-2"}));
  EXPECT_FALSE(is_one_text({"INV-7"}, {"INV-7 INV-9"}));
  EXPECT_FALSE(is_one_text({"ALPHA"}, {"ALPHA-B"}));
}

}  // namespace
}  // namespace pledger::hub
