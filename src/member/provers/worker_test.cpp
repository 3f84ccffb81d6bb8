#include "provers/worker.h"

#include <gtest/gtest.h>

#include "base/temp_dir.h"
#include "contracts/pool/rules/witness_codec.h"
#include "net/http_client.h"
#include "provers/pinning.h"

namespace pledger::provers {
namespace {

TEST(ProverWorker, AndItsWalletTrustOnlyEachOthersKeys) {
  const TempDir dir;
  const auto file = [&](const std::string& name) { return dir.path() / name; };
  for (const char* name : {"wallet.pem", "worker.pem", "other.pem"})
    ASSERT_TRUE(make_key(file(name)));
  EXPECT_EQ(make_key(file("wallet.pem")).error().code, "exists");
  const auto worker = Worker::start({{"127.0.0.1", 0}, file("worker.pem"), file("wallet.crt"), 1},
                                    pool::decode_witness)
                          .value();
  const auto ask = [&](const char* key, const char* pinned, const net::HttpRequest& request) {
    return net::fetch({"127.0.0.1", worker->port()},
                      read_pinned_tls(file(key), file(pinned)).value(), request);
  };
  EXPECT_EQ(ask("wallet.pem", "worker.crt", {.target = kCoresPath}).value().body,
            encode(uint16_t{1}));
  EXPECT_FALSE(ask("other.pem", "worker.crt", {.target = kCoresPath}));
  EXPECT_FALSE(ask("wallet.pem", "other.crt", {.target = kCoresPath}));
  EXPECT_EQ(ask("wallet.pem", "worker.crt", {"POST", kProofsPath, {}, {1, 2, 3}}).value().status,
            422U);
}

}  // namespace
}  // namespace pledger::provers
