#include "service/client/api_client.h"

#include <gtest/gtest.h>

namespace pledger::service {
namespace {

Result<nlohmann::json> read(unsigned status, std::string_view body) {
  return read_response({.status = status, .body = to_bytes(as_bytes(body))});
}

TEST(ApiClient, GivesTheWalletsOwnError) {
  const Error error = read(409, R"({"error":{"code":"conflict","message":"used"}})").error();
  EXPECT_EQ(error.code, "conflict");
  EXPECT_EQ(error.message, "used");
}

TEST(ApiClient, ReportsAProxysErrorAsNotAWallets) {
  for (const char* body : {R"({"error":"Bad Gateway"})", R"({"error":{"code":502}})",
                           R"({"error":null})", R"(["error"])", "<html>Bad Gateway</html>", ""}) {
    EXPECT_EQ(read(404, body).error().code, "bad_response") << body;
    const Error lost = read(502, body).error();
    EXPECT_EQ(lost.code, "bad_gateway") << body;
    EXPECT_TRUE(is_passing(lost) && leaves_doubt(lost)) << body;
  }
}

}  // namespace
}  // namespace pledger::service
