#include "costly_calls.h"

#include <thread>

#include "crypto/random.h"
#include "net/http_client.h"
#include "protocol/envelope.h"
#include "protocol/routes.h"

namespace pledger::flood {
namespace {

using namespace std::chrono_literals;
using ledger::Transaction;

constexpr size_t kVariants = 64;
constexpr size_t kWrongSignatures = 5000;
constexpr size_t kProofsInAct = 150;

Result<ledger::Seal> fetch_seal(const net::Address& relay, const net::Tls& tls,
                                ledger::SealNumber number) {
  ledger::SealFiles files;
  for (const ledger::Part part : ledger::kParts) {
    const auto response =
        net::fetch(relay, tls, {.target = protocol::feed_path({number, 1, part})});
    PLEDGER_TRY(response);
    const auto found = protocol::split_feed_files(response->body);
    if (response->status != 200 || !found || found->empty()) return fail("not_yet", "no such seal");
    files[index_of(part)] = to_bytes(found->front());
  }
  return ledger::read_seal(files);
}

Result<std::vector<Transaction>> await_commits(const net::Address& relay, const net::Tls& tls) {
  std::vector<Transaction> committed;
  const auto deadline = std::chrono::steady_clock::now() + 5min;
  for (ledger::SealNumber next = 2; committed.empty(); std::this_thread::sleep_for(100ms)) {
    if (std::chrono::steady_clock::now() > deadline) return fail("idle", "nothing has committed");
    const auto records = fetch_seal(relay, tls, next).and_then(ledger::records_of);
    if (!records) continue;
    ++next;
    for (const ledger::Record& record : *records) {
      if (const auto* one = std::get_if<Transaction>(&record)) committed.push_back(*one);
    }
  }
  return committed;
}

// With new nullifiers nothing shows that it is false until its proof has been checked.
Transaction falsified(Transaction transaction) {
  for (auto& nullifier : transaction.statement.nullifiers) {
    nullifier = crypto::random<ledger::Nullifier>();
  }
  return transaction;
}

// It is the next in turn, and bears a wrong signature under each real governor's name.
ledger::Act forged_act(const ledger::Genesis& genesis) {
  ledger::Act act{{.sequence = 1, .title = "forged"}};
  for (const ledger::Step& step : genesis.founding.steps) {
    const auto* script = std::get_if<ledger::Script>(&step);
    if (script == nullptr) continue;
    for (const ledger::Query& query : script->transcript) {
      const auto* insert = std::get_if<ledger::Insert>(&query);
      if (insert == nullptr || insert->field != ledger::kGovernorsField) continue;
      act.endorsements.push_back({decode<crypto::SignerKey>(insert->item).value(),
                                  crypto::Signer(crypto::random_key()).sign(ledger::RecordId{})});
    }
  }
  return act;
}

}  // namespace

Result<std::vector<Kind>> make_costly_calls(const cluster::Layout& layout, const net::Tls& member) {
  const auto genesis = layout.read_genesis();
  PLEDGER_TRY(genesis);
  const auto committed = await_commits(layout.addresses().relays.at(0), member);
  PLEDGER_TRY(committed);

  const auto& validators = layout.charter().validators;
  const ledger::LedgerId ledger = ledger::id_of(layout.charter());
  const auto calls = [&](const std::function<protocol::Call(size_t)>& make) {
    std::vector<net::HttpRequest> requests;
    for (size_t variant = 0; variant < kVariants; ++variant) {
      const uint32_t to = variant % validators.size();
      requests.push_back(
          {.method = "POST",
           .target = protocol::call_path(to),
           .body =
               protocol::encrypt_call(ledger, validators[to].envelope, make(variant)).envelope});
    }
    return requests;
  };
  const auto any = [&](size_t variant) { return (*committed)[variant % committed->size()]; };

  const ledger::Act small = forged_act(*genesis);
  ledger::Act many_signatures = small;
  while (many_signatures.endorsements.size() < kWrongSignatures) {
    many_signatures.endorsements.push_back(small.endorsements.at(0));
  }
  ledger::Act many_proofs{small.motion};
  while (many_proofs.motion.steps.size() < kProofsInAct) {
    many_proofs.motion.steps.emplace_back(falsified(any(0)));
  }
  std::vector<net::HttpRequest> unopenable = calls(any);
  for (net::HttpRequest& request : unopenable) request.body.back() ^= 1;
  std::vector<net::HttpRequest> ranges;
  for (const ledger::Part part : ledger::kParts) {
    for (const ledger::SealNumber first : {1, 2}) {
      ranges.push_back({.target = protocol::feed_path({first, protocol::kMaxFeedSeals, part})});
    }
  }
  return std::vector<Kind>{
      {"committed transactions", 0.40, calls(any)},
      {"Confirms", 0.15, calls([](size_t) { return protocol::Confirm{}; })},
      {"unsigned acts", 0.10, calls([&](size_t) { return ledger::Act{small.motion}; })},
      {"acts of 150 proofs", 0.01, calls([&](size_t) { return many_proofs; })},
      {"acts of 5,000 signatures", 0.01, calls([&](size_t) { return many_signatures; }), true},
      {"bad proofs", 0.04, calls([&](size_t variant) { return falsified(any(variant)); }), true},
      {"bad envelopes", 0.04, std::move(unopenable), true},
      {"long ranges of the feed", 0.25, std::move(ranges)}};
}

}  // namespace pledger::flood
