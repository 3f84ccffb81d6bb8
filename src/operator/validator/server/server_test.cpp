#include "validator/server/server.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <fstream>

#include "base/files.h"
#include "base/temp_dir.h"
#include "discovery/discovery.h"
#include "ledger/old_disks.h"
#include "ledger/sample.h"
#include "net/http_client.h"
#include "net/ports.h"
#include "testing/eventually.h"
#include "testing/ruined_inode.h"
#include "validator/server/keys.h"
#include "validator/server/member.h"

namespace pledger::validator {
namespace {

// Three validators on real sockets and files, in this process.
class ServerTest : public ::testing::Test {
 protected:
  ServerTest() {
    for (unsigned id = 0; id < configs_.size(); ++id) {
      const std::string name = "v" + std::to_string(id);
      Config& config = configs_[id] = {.genesis = dir_.path() / "genesis",
                                       .keys = dir_.path() / name / "keys",
                                       .data = dir_.path() / name / "data",
                                       .peer_listen = first_.plus(id),
                                       .client_listen = first_.plus(3 + id),
                                       .peers = {first_, first_.plus(1), first_.plus(2)},
                                       .cores = 1};
      genesis_.charter.validators.push_back(make_keys(config.keys, name, name).value());
    }
    EXPECT_TRUE(write_file(configs_[0].genesis, ledger::encode_genesis(genesis_)));
  }

  bool is_ready(unsigned id) const {
    const auto tls = net::Tls::make({.roots_pem = {genesis_.charter.validators[id].authority_pem}});
    const auto response = net::fetch(configs_[id].client_listen, *tls, {.target = "/readyz"});
    return response && response->status == 200;
  }

  TempDir dir_;
  net::ReservedPorts ports_ = net::ReservedPorts::reserve(6).value();
  net::Address first_{"127.0.0.1", ports_.first()};
  ledger::Genesis genesis_{{.name = "test"}, ledger::sample::founding()};
  std::array<Config, 3> configs_;
};

TEST_F(ServerTest, TwoOfThreeStartWithABoundOfNoOldDisksAndABlankThirdJoins) {
  genesis_.founding.steps.emplace_back(script_of(ledger::change_of_bound(0), {}));
  ASSERT_TRUE(write_file(configs_[0].genesis, ledger::encode_genesis(genesis_)));
  std::vector<std::unique_ptr<Server>> servers;
  for (unsigned id = 0; id < 2; ++id) {
    ASSERT_TRUE(init(configs_[id]));
    servers.push_back(Server::start(configs_[id]).value());
  }
  EXPECT_TRUE(testing::eventually([&] { return is_ready(0) && is_ready(1); }));
  EXPECT_EQ(Server::start(configs_[0]).error().code, "folder_in_use");

  servers.push_back(Server::start(configs_[2]).value());
  EXPECT_TRUE(testing::eventually([&] { return is_ready(2); }));
}

// With `errors=remount-ro`, a look at the damage would end all writing.
TEST_F(ServerTest, ADamagedInodeOfAFileThatItNeverOpensDoesNotKeepItFromStarting) {
  const auto starts_beside = [](const Config& config, const char* name) {
    EXPECT_TRUE(init(config));
    const testing::RuinedInode ruin(config.data / name);
    return Server::start(config).has_value() && ruin.looks() == 0;
  };
  EXPECT_TRUE(starts_beside(configs_[0], "damaged-000000000001-log-000000000001"));
  EXPECT_TRUE(starts_beside(configs_[1], "snapshot.tar"));
}

TEST_F(ServerTest, AJoinerIsCalledUnadmittedOnlyOnceAValidatorHasAnswered) {
  Config joiner = configs_[2];
  joiner.keys = dir_.path() / "joiner";
  joiner.join = {configs_[0].client_listen};
  ASSERT_TRUE(make_keys(joiner.keys, "joiner", "joiner"));
  EXPECT_EQ(Server::start(joiner).error().code, discovery::kNobodyAnswers);
  ASSERT_TRUE(init(configs_[0]));
  const auto server = Server::start(configs_[0]).value();
  EXPECT_EQ(Server::start(joiner).error().code, "not_a_validator");
}

TEST_F(ServerTest, AVerifierGetsHalfAsMuchOfACoreAsAnotherProgramDoes) {
  ASSERT_TRUE(init(configs_[0]));
  const auto server = Server::start(configs_[0]).value();
  const int usual = getpriority(PRIO_PROCESS, 0);
  EXPECT_TRUE(testing::eventually([&] {
    for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
      std::string name;
      std::ifstream(thread.path() / "comm") >> name;
      if (name.starts_with("verifier")) {
        return getpriority(PRIO_PROCESS, std::stoi(thread.path().filename())) ==
               std::min(usual + 3, 19);
      }
    }
    return false;
  }));
}

TEST_F(ServerTest, NeitherKeysNorADiskAreMadeTwice) {
  EXPECT_EQ(make_keys(configs_[0].keys, "v0", "v0").error().code, "keys_exist");
  ASSERT_TRUE(init(configs_[0]));
  EXPECT_EQ(init(configs_[0]).error().code, "already_initialised");
}

TEST_F(ServerTest, ThePublicFileHoldsWhatTheCharterNeeds) {
  const auto info = read_public_file(configs_[1].keys / kPublicFile);
  EXPECT_EQ(encode(info.value()), encode(genesis_.charter.validators[1]));
  EXPECT_EQ(read_public_file(configs_[1].keys / kCertificateFile).error().code, "malformed");
}

TEST_F(ServerTest, FilesThatDoNotBelongTogetherAreRefused) {
  EXPECT_EQ(load_member(configs_[2]).value().setup.self, 2);
  configs_[2].peers.pop_back();
  EXPECT_EQ(load_member(configs_[2]).error().code, "bad_config");
  configs_[1].keys = dir_.path() / "stranger";
  ASSERT_TRUE(make_keys(configs_[1].keys, "v1", "v1"));
  EXPECT_EQ(load_member(configs_[1]).error().code, "not_a_validator");

  ASSERT_TRUE(init(configs_[0]));
  genesis_.charter.name = "another";
  ASSERT_TRUE(write_file(configs_[0].genesis, ledger::encode_genesis(genesis_)));
  EXPECT_EQ(Server::start(configs_[0]).error().code, "wrong_ledger");
}

TEST_F(ServerTest, OnlyItsOwnSettingPutsAValidatorInTheModeForASharedMachine) {
  configs_[0].cores = 0;
  EXPECT_FALSE(load_member(configs_[0]).value().shares_machine);  // All peers have one host.
  configs_[0].validators_on_machine = 3;
  EXPECT_TRUE(load_member(configs_[0]).value().shares_machine);
}

TEST_F(ServerTest, SaysThatItsCharterIsForTests) {
  const auto log_of_loading = [&] {
    std::ostringstream text;
    spdlog::default_logger()->sinks().push_back(
        std::make_shared<spdlog::sinks::ostream_sink_mt>(text));
    EXPECT_TRUE(load_member(configs_[0]));
    spdlog::default_logger()->sinks().pop_back();
    return text.str();
  };
  EXPECT_EQ(log_of_loading(), "");
  genesis_.charter.test = true;
  ASSERT_TRUE(write_file(configs_[0].genesis, ledger::encode_genesis(genesis_)));
  EXPECT_NE(log_of_loading().find("test ledger"), std::string::npos);
}

}  // namespace
}  // namespace pledger::validator
