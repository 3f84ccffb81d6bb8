// Version 2 of pain.002 has other names for a status's reasons.
#include "contracts/pool/api/hub/test_orders.h"

namespace pledger::service {
namespace {

using iso20022::xml;
using OldReports = WireOrders;

TEST_F(OldReports, OnlyAPlainRejectionRejects) {
  int files = 0;
  for (const auto& [reason, stage] : std::vector<std::pair<std::string, std::string>>{
           {xml("StsRsn/Prtry", "DUPLICATE"), "unknown"},
           {xml("StsRsn/Prtry", "X117"), "unknown"},
           {xml("StsRsn/Cd", "NARR") + xml("AddtlStsRsnInf", "Ya fue pagado"), "unknown"},
           {xml("StsRsn/Cd", "AC04") + xml("AddtlStsRsnInf", "Account closed"), "rejected"}}) {
    const std::string ref = "INV-" + std::to_string(++files);
    const std::string id = lend(ref);
    ASSERT_EQ(count_taken(ref), 1);
    read(xml("Document/pain.002.001.02",
             xml("OrgnlGrpInfAndSts/OrgnlMsgId", "HUB") +
                 xml("TxInfAndSts", xml("OrgnlEndToEndId", order(id).at("id")) +
                                        xml("TxSts", "RJCT") + xml("StsRsnInf", reason))));
    EXPECT_EQ(status_of_order(id), stage) << reason;
  }
}

}  // namespace
}  // namespace pledger::service
