// The ledger has entries' ids in the references of paybacks, so every release must give the same.
#include "contracts/pool/api/hub/test_credits.h"

namespace pledger::service {
namespace {

using iso20022::money;
using iso20022::notification;
using iso20022::statement;
using iso20022::xml;

class EntryIds : public ::testing::Test, public CreditDesk {
 protected:
  // Between them they have each way in which an id is made.
  static std::vector<std::string> files() {
    const auto part = [](const char* amount, const char* ref) {
      return xml("TxDtls", xml("Refs/AcctSvcrRef", ref) + money("Amt", amount) +
                               xml("RltdPties/DbtrAcct/Id/IBAN", iso20022::kMillsIban) +
                               xml("RmtInf/Ustrd", "INV-7"));
    };
    const std::string order =
        xml("Strd/RfrdDocInf", xml("Tp/CdOrPrtry/Cd", "PUOR") + xml("Nb", "9"));
    const std::string unnamed =
        TestEntry{.amount = "3", .text = "INV-7", .refs = xml("TxId", "T"), .structured = order};
    const TestEntry plain{"1", "B1", "INV-7"};
    return {
        notification(plain),
        statement(std::string(plain) +
                  std::string(TestEntry{.amount = "2", .text = "INV-7", .refs = xml("UETR", "u")}) +
                  unnamed + unnamed +
                  std::string(TestEntry{
                      .amount = "9", .ref = "B2", .details = part("4", "T1") + part("5", "")}) +
                  std::string(TestEntry{.amount = "7", .ref = "B3", .details = part("6", "T2")})),
        statement(TestEntry{"1", "B1", "INV-7", "2027-01-14"}, "S2"),
        notification(TestEntry{"1", "B1", "INV-8"}, "N2")};
  }
  std::set<std::string> ids() {
    std::set<std::string> all;
    for (const json& entry : entries()) all.insert(entry["id"].get<std::string>());
    return all;
  }
  // As after an upgrade from release 0.7.
  void lose_traces() {
    BankWallet::Image image = bank.image();
    wallet::WriteBatch erasures;
    for (const char* table : {"hub_traces.1", "hub_sightings.1", "hub_entries_traced.1"}) {
      const auto keys = image.storage->keys(table, {}, 1000).value();
      ASSERT_FALSE(keys.empty());
      for (const Bytes& key : keys) erasures.tables[table][key] = std::nullopt;
    }
    ASSERT_TRUE(image.storage->apply_and_sync(erasures));
    bank.start_on(image);
    alder.wait_until_ready();
  }

  const std::string loan = lend_earlier("INV-7");
};

TEST_F(EntryIds, AreThoseOfRelease07) {
  for (const std::string& file : files()) read(file);
  EXPECT_EQ(ids(),
            (std::set<std::string>{
                "BK1D9WA674X8AJ2W5CVCP9", "BK2B10EQRARVYVM878XSCE", "BK8PHHGK5NYSHWH3DH7EX5",
                "BKF45GT182S5DAJXQJAJSD", "BKGWXGGBY22D5ANH9N66CM", "BKJ3BNET5DPAT5W6R9YA69",
                "BKR6JAF8TA1ZJT5VM8BZ2D", "BKTG1F7G5EEJ9BC64WM7DR", "BKXNMKFWWG7VPSSHSKXMMQ"}));
}

TEST_F(EntryIds, AStoreWithoutTracesBooksNothingAgain) {
  for (const std::string& file : files()) read(file);
  const std::set<std::string> before = ids();
  const json owed = bank.get("loans/" + loan)["outstanding"];
  lose_traces();

  EXPECT_EQ(read(notification(TestEntry{"2", "N9", "INV-7", "2027-01-14"}))["waiting"], 1);
  for (const std::string& file : files()) {
    const json result = read(file);
    EXPECT_EQ(result["repeated"], result["items"]);
  }
  EXPECT_EQ(ids().size(), before.size() + 1);
  EXPECT_EQ(bank.get("loans/" + loan)["outstanding"], owed);
}

TEST_F(EntryIds, AStatementThatIsReadAgainAfterTheUpgradeLetsTheNextInstalmentBeBooked) {
  const std::string last = statement(TestEntry{"10", "B1", "INV-7", "2027-01-08"});
  read(last);
  lose_traces();
  EXPECT_EQ(read(last)["repeated"], 1);
  EXPECT_EQ(read(statement(TestEntry{"10", "B2", "INV-7"}, "S2"))["booked"], 1);
}

}  // namespace
}  // namespace pledger::service
