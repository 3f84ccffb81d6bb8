// tests/hosting holds the answers against the description.
#include <gmock/gmock.h>

#include "host/back_office.h"
#include "service/testing/description.h"

namespace pledger::host {
namespace {

TEST(Description, HasEveryRouteOfAHostWithItsRoleAndNoOther) {
  std::set<std::string> firms;
  for (const service::Route& route : BackOffice::firms_routes()) firms.insert(summary_of(route));
  for (const service::Route& route : joining_routes()) firms.insert(summary_of(route));
  EXPECT_THAT(service::described_routes({"hosted"}), ::testing::ContainerEq(firms));

  std::set<std::string> operators;
  for (const service::Route& route : BackOffice::operators_routes())
    operators.insert(route.method + " " + route.path + " operator");
  EXPECT_THAT(service::described_routes({"host"}), ::testing::ContainerEq(operators));
}

}  // namespace
}  // namespace pledger::host
