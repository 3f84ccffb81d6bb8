#include "validator/testing/story.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "ledger/sample.h"
#include "protocol/routes.h"
#include "store/ageing.h"
#include "store/certificate_store.h"
#include "store/names.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

class NoRules final : public proof::Witness {
 public:
  ledger::ContractId contract() const override { return ledger::sample::kContract; }
  Result<> satisfies(const ledger::LedgerId&, const ledger::Statement&) const override {
    return {};
  }
};

template <class Answer, class Ask>
Answer await(pledger::testing::VirtualLoop& loop, Ask ask) {
  auto answer = std::make_shared<std::optional<Answer>>();
  ask([answer](Answer given) { *answer = std::move(given); });
  loop.run_until([&] { return answer->has_value(); }, 5s);
  return answer->value_or(Answer{});
}

}  // namespace

Policy tiny_policy() {
  return {
      .sizes = {.segment_bytes = 8 << 10, .checkpoint_nullifiers = 32},
      .log_segment_bytes = 4 << 10,
      .seals_in_log = 2,
      .max_unsealed_bytes = 8 << 10,
      .longest_clock_doubt = {}};  // So a jump plays a validator that started with a wrong clock.
}

Story::Story(size_t validators, uint32_t verifiers, const Policy& policy, ledger::Format founded_in)
    : cluster(loop, make_operators(validators, verifiers), ledger::sample::founding(founded_in),
              policy) {
  spdlog::set_level(spdlog::level::off);
  PLEDGER_CHECK(cluster.run_until_ready());
  first_anchor_ = newest_anchor(0);
}

ledger::Transaction Story::transaction(const std::optional<ledger::Anchor>& anchor,
                                       ledger::Transcript transcript) {
  return proved(ledger::sample::transaction(++serial_, anchor.value_or(first_anchor_),
                                            std::move(transcript)));
}

ledger::Transaction Story::proved(ledger::Transaction transaction) const {
  return testing::proved(cluster.ledger(), std::move(transaction));
}

ledger::Transaction proved(const ledger::LedgerId& ledger, ledger::Transaction transaction) {
  transaction.proof =
      proof::MockProver(proof::CpuCost{}).prove(ledger, transaction.statement, NoRules()).value();
  return transaction;
}

ledger::Anchor Story::newest_anchor(ValidatorId id) { return anchor_at(id, status(id).seal); }

ledger::Anchor Story::anchor_at(ValidatorId id, ledger::SealNumber number) {
  const Bytes body = get(id, protocol::feed_path({number})).body;
  const auto header = ledger::read_header(protocol::split_feed_files(body).value().at(0)).value();
  return {header.number, header.root};
}

protocol::Reply Story::call(ValidatorId id, const protocol::Call& call) {
  return await<protocol::Reply>(loop, [&](auto done) { cluster.call(id, call, done); });
}

net::HttpResponse Story::request(ValidatorId id, const net::HttpRequest& request) {
  return await<net::HttpResponse>(loop, [&](auto done) { cluster.request(id, request, done); });
}

net::HttpResponse Story::get(ValidatorId id, const std::string& path) {
  return request(id, {.target = path});
}

bool Story::fill_seals(ValidatorId id, size_t count) {
  for (size_t made = 0; made < count; ++made) {
    if (!is_committed(call(id, transaction(anchor_at(id, status(id).certified))))) return false;
    loop.run_for(300ms);
  }
  return true;
}

bool Story::settle(Duration limit) {
  const auto is_settled = [&] {
    const Status wanted = status(leader());
    for (ValidatorId id = 0; id < cluster.size(); ++id) {
      if (!cluster.is_up(id)) continue;
      const Status own = status(id);
      if (own.seal_hash != wanted.seal_hash || own.position != wanted.position) return false;
    }
    return true;
  };
  for (const Instant deadline = loop.now() + limit; loop.now() < deadline;) {
    loop.run_for(300ms);
    if (cluster.run_until_ready(10ms) && is_settled()) return true;
  }
  return false;
}

void Story::rot_seal(ValidatorId id, ledger::SealNumber number) {
  store::MemoryFileSystem& disk = cluster.disk(id);
  const auto archive = store::Archive::open(disk).value();
  const Bytes scan = archive->read(number, ledger::Part::scan).value();
  const std::vector<std::string> names = disk.list(store::kSealsPrefix).value();
  for (const std::string& name : names) {
    const Bytes file = store::read_whole(disk, name).value();
    const auto found = std::ranges::search(file, scan);
    if (found.empty()) continue;
    const auto opened = disk.open(name, store::Open::update).value();
    PLEDGER_CHECK(opened->write(found.begin() - file.begin(), as_bytes("rot")));
  }
  PLEDGER_CHECK(!archive->read(number));
}

ledger::SealNumber Story::fork(ValidatorId apart, size_t seals) {
  const auto go_on_and_stop = [&](size_t count) {
    PLEDGER_CHECK(settle() && fill_seals(leader(), count) && settle());
    loop.run_for(3s);
    const ledger::SealNumber last = status(apart).seal;
    for (const ValidatorId id : cluster.all()) cluster.kill(id);
    return last;
  };
  const ledger::SealNumber last_shared = go_on_and_stop(0);
  std::vector<store::MemoryFileSystem> images;
  for (const ValidatorId id : cluster.all()) images.push_back(cluster.disk(id));
  store::MemoryFileSystem other;
  for (int history = 0; history < 2; ++history) {
    other = cluster.disk(apart);
    for (const ValidatorId id : cluster.all()) {
      cluster.disk(id) = images[id];
      cluster.start(id);
    }
    go_on_and_stop(seals);
  }
  cluster.disk(apart) = other;
  return last_shared + 1;
}

ledger::Certificate Story::certificate(const ledger::SealVote& vote,
                                       const std::vector<ValidatorId>& signers) const {
  ledger::Certificate made{vote};
  for (const ValidatorId id : signers) {
    const crypto::Signer signer(cluster.secrets(id).signer);
    made.signatures.push_back({id, signer.sign(hash_of(cluster.ledger(), vote))});
  }
  return made;
}

std::optional<ledger::Certificate> Story::saved_certificate(ValidatorId id) {
  return store::CertificateStore::open(cluster.disk(id)).value()->newest();
}

std::optional<ledger::Rivals> Story::saved_rivals(ValidatorId id) {
  const auto bytes = store::read_whole(cluster.disk(id), store::kRivalsName);
  return bytes ? std::optional(ledger::decode_rivals(*bytes).value()) : std::nullopt;
}

bool Story::restart_aged(uint64_t notes) {
  for (ValidatorId id = 0; id < cluster.size(); ++id) {
    cluster.kill(id);
    if (!store::age(cluster.disk(id), cluster.genesis(), notes)) return false;
  }
  for (ValidatorId id = 0; id < cluster.size(); ++id) cluster.start(id);
  return true;
}

void Story::restart_with(ValidatorId id, const proof::Verifier& verifier) {
  cluster.kill(id);
  cluster.set_verifier(id, verifier);
  cluster.start(id);
  PLEDGER_CHECK(settle());
}

double Story::metric(ValidatorId id, const std::string& name) {
  const std::string text(as_text(get(id, "/metrics").body));
  const std::string start = "\npledger_validator_" + name + " ";
  const size_t at = text.find(start);
  PLEDGER_CHECK(at != std::string::npos);
  return std::stod(text.substr(at + start.size()));
}

bool is_committed(const protocol::Reply& reply) {
  return reply.answer == protocol::Answer::judged &&
         reply.receipt.verdict == ledger::Verdict::committed;
}

}  // namespace pledger::validator::testing
