// Five real validators on loopback. The test then stops one, and speaks with its keys.
#include <gtest/gtest.h>

#include "base/files.h"
#include "base/temp_dir.h"
#include "ledger/sample.h"
#include "net/http_client.h"
#include "net/mesh.h"
#include "net/ports.h"
#include "process/process.h"
#include "protocol/envelope.h"
#include "protocol/routes.h"
#include "testing/eventually.h"
#include "validator/commit/notary.h"
#include "validator/server/keys.h"
#include "validator/server/server.h"
#include "validator/testing/made_up_seal.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using pledger::testing::eventually;

constexpr ValidatorId kSize = 5;
constexpr ValidatorId kLiar = kSize - 1;

class ALiarAmongProcesses : public ::testing::Test {
 protected:
  ALiarAmongProcesses() {
    for (ValidatorId id = 0; id < kSize; ++id) {
      const std::string name = "v" + std::to_string(id);
      genesis_.charter.validators.push_back(make_keys(config_of(id).keys, name, name).value());
    }
    EXPECT_TRUE(write_file(config_of(0).genesis, ledger::encode_genesis(genesis_)));
    for (ValidatorId id = 0; id < kSize; ++id) {
      const Config config = config_of(id);
      EXPECT_TRUE(init(config));
      EXPECT_TRUE(write_file(folder_of(id) / "toml", as_bytes(config::to_toml(config))));
      processes_.push_back(start(id));
    }
  }

  ~ALiarAmongProcesses() override {
    loop_.stop();
    for (const process::Process& one : processes_) one.kill();
  }

  std::filesystem::path folder_of(ValidatorId id) const { return dir_.path() / std::to_string(id); }
  ledger::LedgerId ledger_id() const { return ledger::id_of(genesis_.charter); }

  Config config_of(ValidatorId id) const {
    const net::Address first{"127.0.0.1", ports_.first()};
    Config config{.genesis = dir_.path() / "genesis",
                  .keys = folder_of(id) / "keys",
                  .data = folder_of(id) / "data",
                  .peer_listen = first.plus(id),
                  .client_listen = first.plus(kSize + id),
                  .cores = 1,
                  .disk_reserve_mib = 1};
    while (config.peers.size() < kSize) config.peers.push_back(first.plus(config.peers.size()));
    return config;
  }

  process::Process start(ValidatorId id) const {
    return process::Process::spawn(
               {PLEDGER_PROGRAM, "validator", "run", "--config", folder_of(id) / "toml"},
               folder_of(id) / "log", process::Tie::dies_with_us)
        .value();
  }

  Bytes ask(ValidatorId id, const net::HttpRequest& request) const {
    const auto tls = net::Tls::make({.roots_pem = {genesis_.charter.validators[id].authority_pem}});
    const auto response = net::fetch(config_of(id).client_listen, tls.value(), request);
    return response && response->status == 200 ? response->body : Bytes{};
  }

  Get feed_of(ValidatorId id) const {
    return [=, this](const std::string& path) {
      Bytes body;
      EXPECT_TRUE(eventually([&] { return !(body = ask(id, {.target = path})).empty(); }));
      return body;
    };
  }

  ledger::Receipt submit(const ledger::Transaction& transaction) const {
    protocol::Reply reply;
    EXPECT_TRUE(eventually([&] {
      const auto call = protocol::encrypt_call(ledger_id(), genesis_.charter.validators[0].envelope,
                                               proved(ledger_id(), transaction));
      const Bytes body =
          ask(0, {.method = "POST", .target = protocol::call_path(0), .body = call.envelope});
      reply = protocol::open_reply(call.reply_key, body).value_or(protocol::Reply{});
      return reply.answer == protocol::Answer::judged;
    }));
    return reply.receipt;
  }

  ledger::SealHeader seal_with(const ledger::Receipt& receipt, ValidatorId id) const {
    ledger::SealHeader header;
    while (header.end <= receipt.position)
      header = fetch_seal(feed_of(id), header.number + 1).header;
    return header;
  }

  // It claims the lead, says that its log begins after that seal, and offers it under every name.
  std::vector<Message> lies_about(const ledger::Sealed& made, const crypto::Signer& signer) const {
    const ledger::SealNumber number = made.header.number;
    const order::Point base{made.header.closed_at.index, made.header.closed_at.term};
    const order::Start start{kLiar, 7};
    const auto set = ledger::ValidatorSet::of_founders(genesis_.charter);
    order::Mandate mandate{start};
    ledger::Certificate certificate{{.number = number, .hash = hash_of(made.header)}};
    for (ValidatorId id = 0; id < kSize; ++id) {
      mandate.ballots.push_back({id, sign_claim(*set, signer, order::VoteClaim{base.term, start})});
      certificate.signatures.push_back({id, signer.sign(hash_of(ledger_id(), certificate.seal))});
    }
    const order::Append append{.serial = 1, .previous = base, .commit = base, .base = base};
    return {order::Message{base.term, start.nonce, order::Standing::trusted, 0, append, mandate},
            SealCopies{number, {made.files}, number, true}, ChainCopy{{certificate, {made.header}}},
            certificate, Ping{}};
  }

  // It lies again to whoever answers its last message, which also shows that the lies arrive.
  void push(const ledger::Sealed& made) {
    const Keys keys = read_keys(config_of(kLiar).keys).value();
    net::MeshOptions options{.name = "validators",
                             .self = kLiar,
                             .listen = config_of(kLiar).peer_listen,
                             .identity = keys.certificate,
                             .version = kWireVersion,
                             .digest = to_bytes(ledger_id())};
    for (ValidatorId id = 0; id < kSize; ++id) {
      options.peers.push_back(
          {config_of(id).peer_listen, genesis_.charter.validators[id].authority_pem});
    }
    const auto lie =
        [this, lies = lies_about(made, crypto::Signer(keys.secrets.signer))](net::PeerId to) {
          for (const Message& message : lies) mesh_->send(to, encode_message(message));
        };
    const auto hear = [=, this](net::PeerId from, ByteView frame) {
      if (!is_a<Pong>(frame)) return;
      if (++rounds_[from] < kRounds) loop_.after(std::chrono::milliseconds(10), [=] { lie(from); });
    };
    loop_.call([&] {
      mesh_ = net::Mesh::open(loop_, options, {.on_frame = hear, .on_connected = lie}).value();
      keep_lying(lie);
    });
  }

  // A validator that is still opening its disk answers nothing, which would end the exchange.
  void keep_lying(const std::function<void(net::PeerId)>& lie) {
    for (ValidatorId id = 0; id < kLiar; ++id) {
      if (!has_heard_all(id)) lie(id);
    }
    loop_.after(std::chrono::seconds(1), [=, this] { keep_lying(lie); });
  }

  bool has_heard_all(ValidatorId id) const { return rounds_[id] >= kRounds; }

  static constexpr int kRounds = 100;

  TempDir dir_;
  net::ReservedPorts ports_ = net::ReservedPorts::reserve(2 * kSize).value();
  ledger::Genesis genesis_{{.name = "test"}, ledger::sample::founding()};
  std::vector<process::Process> processes_;
  std::array<std::atomic<int>, kSize> rounds_{};
  net::EventLoop loop_{"liar"};
  std::unique_ptr<net::Mesh> mesh_;
};

TEST_F(ALiarAmongProcesses, SpendsNothingTwiceAndAddsNoGovernor) {
  const ledger::Anchor anchor{1, fetch_seal(feed_of(0), 1).header.root};
  const ledger::Transaction first = ledger::sample::transaction(1, anchor);
  const ledger::Receipt spent = submit(first);
  ASSERT_EQ(spent.verdict, ledger::Verdict::committed);
  for (ValidatorId id = 0; id < kSize; ++id) feed_of(id)("/readyz");
  const ledger::SealHeader last = seal_with(spent, 0);
  const ledger::Sealed made =
      make_up_seal(ledger_id(), feed_of(0), last.number, first.statement.nullifiers,
                   {last.closed_at.index + 1000, last.closed_at.term + 10});

  // One of them has lost its disk, and so does want seals.
  for (const ValidatorId id : {kLiar, ValidatorId{1}}) processes_[id].kill();
  std::filesystem::remove_all(config_of(1).data);
  push(made);
  processes_[1] = start(1);
  for (ValidatorId id = 0; id < kLiar; ++id)
    ASSERT_TRUE(eventually([&] { return has_heard_all(id); }));

  const ledger::Receipt next = submit(ledger::sample::transaction(2, anchor));
  ASSERT_EQ(next.verdict, ledger::Verdict::committed);
  EXPECT_EQ(next.position, spent.position + 1);
  for (ValidatorId id = 0; id < kLiar; ++id) {
    EXPECT_NE(fetch_seal(feed_of(id), made.header.number).header, made.header);
    EXPECT_EQ(seal_with(next, id), seal_with(next, 0));
  }
}

}  // namespace
}  // namespace pledger::validator::testing
