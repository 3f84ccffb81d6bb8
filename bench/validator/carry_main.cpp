// Stands in for all the origins and co-signers of a large cluster. It takes the place of the last
// validator of a test cluster, and sends the others signed bodies at a steady rate. They carry
// those as they would any peer's, and like 58 validators of 60 they only sample the proofs.
// bench/validator/carry runs it, and measures them.

#include <CLI/CLI.hpp>
#include <random>

#include "config/settings.h"
#include "crypto/random.h"
#include "ledger/system_fields.h"
#include "net/http_client.h"
#include "net/mesh.h"
#include "proof/mock.h"
#include "protocol/routes.h"
#include "validator/messages.h"
#include "validator/server/member.h"

namespace pledger::validator {
namespace {

using namespace std::chrono_literals;

Member member_of(const std::filesystem::path& file) {
  return load_member(config::load<Config>(file).value()).value();
}

ledger::ContractId first_contract(const ledger::Genesis& genesis) {
  for (const ledger::Step& step : genesis.founding.steps) {
    const auto* script = std::get_if<ledger::Script>(&step);
    if (script == nullptr) continue;
    for (const ledger::Query& query : script->transcript) {
      const auto* insert = std::get_if<ledger::Insert>(&query);
      if (insert != nullptr && insert->field == ledger::kContractsField) {
        return decode<ledger::ContractId>(insert->item).value();
      }
    }
  }
  throw std::runtime_error("the genesis deploys no contract");
}

class NoRules final : public proof::Witness {
 public:
  explicit NoRules(const ledger::ContractId& contract) : contract_(contract) {}
  ledger::ContractId contract() const override { return contract_; }
  Result<> satisfies(const ledger::LedgerId&, const ledger::Statement&) const override {
    return {};
  }

 private:
  ledger::ContractId contract_;
};

class StandIn {
 public:
  StandIn(const Config& config, const Member& cosigner)
      : config_(config),
        member_(load_member(config).value()),
        cosigner_(cosigner.setup.self),
        cosigners_signer_(cosigner.setup.secrets.signer),
        cosigners_keys_(charter(), cosigner_, cosigner.setup.secrets.envelope) {
    net::MeshOptions options{.name = "validators",
                             .self = self(),
                             .listen = config.peer_listen,
                             .identity = member_.certificate,
                             .version = kWireVersion,
                             .digest = to_bytes(rules_.ledger())};
    for (ValidatorId id = 0; id <= self(); ++id) {
      options.peers.push_back({config.peers[id], charter().validators[id].authority_pem});
    }
    mesh_ = net::Mesh::open(loop_, options, {}).value();
  }

  // It leaves the newest root as it was if the validator cannot say, as during an election.
  void read_newest_root() {
    const auto tls =
        net::Tls::make({.roots_pem = {charter().validators[0].authority_pem}, .any_host = true});
    const auto get = [&](const std::string& path) {
      return net::fetch(config_.join[0], tls.value(), {.method = "GET", .target = path}).value();
    };
    const net::HttpResponse newest = get(protocol::kNewestSealPath);
    if (newest.status != 200) return;
    const net::HttpResponse reply = get(protocol::feed_path(
        {.first = std::stoull(std::string(as_text(newest.body))), .is_header_only = true}));
    if (reply.status != 200) return;
    const auto header = ledger::read_header(protocol::split_feed_files(reply.body)->front());
    anchor_ = {header->number, header->root};
  }

  void send_body(size_t records) {
    Batch batch{random_()};
    while (batch.records.size() < records) batch.records.emplace_back(next_transaction());
    // All add the same ciphertext, so the sum is the same for every batch of this size.
    if (sums_.empty()) sums_ = ledger::sums_of(rules_.ledger(), batch.records);
    Bytes bytes = encode(batch, sums_);
    const BatchHash hash = rules_.hash_of(bytes);
    const std::vector attestations{rules_.attest(hash, {}, self(), signer_),
                                   rules_.attest(hash, {}, cosigner_, cosigners_signer_)};
    const SignedBody body{id_of(hash, attestations),
                          std::make_shared<Body>(std::move(bytes), attestations),
                          {tags_of(hash, attestations[1], cosigners_keys_)}};
    loop_.post([this, body] {
      for (ValidatorId id = 0; id < self(); ++id)
        mesh_->send(id, encode_message(body.copy_for(id)));
    });
  }

 private:
  const ledger::Charter& charter() const { return member_.setup.genesis->charter; }
  ValidatorId self() const { return member_.setup.self; }

  void fill(std::span<uint8_t> bytes) {
    for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
      const uint64_t word = random_();
      std::memcpy(&bytes[at], &word, std::min(sizeof word, bytes.size() - at));
    }
  }

  ledger::Transaction next_transaction() {
    ledger::Statement statement{contract_, anchor_, transcript_};
    const ledger::Shape shape = ledger::shape_of(statement.format);
    statement.own_box.resize(shape.own_box_bytes);
    statement.keys.resize(shape.request_keys);
    for (ledger::RequestKey& key : statement.keys) fill(key.bytes);
    std::ranges::sort(statement.keys);
    for (ledger::Nullifier& nullifier : statement.nullifiers) fill(nullifier.bytes);
    for (ledger::Commitment& note : statement.notes) fill(note.bytes);
    fill(statement.delivery.peer_tag.bytes);
    const ledger::Proof proof =
        prover_.prove(rules_.ledger(), statement, NoRules(contract_)).value();
    return {std::move(statement), proof};
  }

  static crypto::Point any_point() {
    return crypto::Point::generator_times(crypto::Scalar::random());
  }

  const Config config_;
  const Member member_;
  const BodyRules rules_{charter()};
  const crypto::Signer signer_{member_.setup.secrets.signer};
  const proof::MockProver prover_{proof::CpuCost{}};
  const ValidatorId cosigner_;
  const crypto::Signer cosigners_signer_;
  const PairKeys cosigners_keys_;
  const ledger::ContractId contract_ = first_contract(*member_.setup.genesis);
  // Like a draw's: a value, a member of a set, and an encrypted sum.
  const ledger::Transcript transcript_{
      ledger::Equals{"unset", {}},
      ledger::Contains{.field = "registries", .item = Bytes(32), .expected = false},
      ledger::AddToSum{"carried", crypto::Ciphertext{any_point(), any_point()}.encode()}};
  ledger::BatchSums sums_;
  ledger::Anchor anchor_;
  std::mt19937_64 random_{crypto::random<uint64_t>()};
  net::EventLoop loop_{"stand-in"};
  std::unique_ptr<net::Mesh> mesh_;
};

}  // namespace
}  // namespace pledger::validator

int main(int argc, char** argv) {
  using namespace pledger::validator;
  CLI::App app("Sends a test cluster's validators other validators' bodies");
  std::filesystem::path origin;
  std::filesystem::path cosigner;
  double rate = 20'000;
  double seconds = 20;
  size_t records = 24;
  app.add_option("origin", origin, "The last validator's settings. It must be down")->required();
  app.add_option("cosigner", cosigner, "Another's settings")->required();
  app.add_option("--rate", rate, "Transactions a second")->capture_default_str();
  app.add_option("--seconds", seconds)->capture_default_str();
  app.add_option("--records", records, "In each body")
      ->capture_default_str()
      ->check(CLI::Range(size_t{1}, kMaxBatchRecords));
  CLI11_PARSE(app, argc, argv);

  StandIn stand_in(pledger::config::load<Config>(origin).value(), member_of(cosigner));
  std::this_thread::sleep_for(1s);
  const auto began = std::chrono::steady_clock::now();
  double read_at = 0;
  for (size_t sent = 0; sent < rate * seconds; sent += records) {
    const double due = sent / rate;
    if (due >= read_at) {
      stand_in.read_newest_root();
      read_at += 2;
    }
    std::this_thread::sleep_until(began + std::chrono::duration<double>(due));
    stand_in.send_body(records);
  }
  std::this_thread::sleep_for(1s);
  return 0;
}
