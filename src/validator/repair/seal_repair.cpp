#include "validator/repair/seal_repair.h"

#include <spdlog/spdlog.h>

#include "validator/repair/seal_reading.h"

namespace pledger::validator {
namespace {

// It asks again only after this much silence from those that it asked.
constexpr Duration kAskGap = 500ms;
constexpr Duration kLongestAskGap = 30s;  // They may be sending something else.

Result<> repair(store::Archive& archive, SealCopies copies, const ledger::Charter& charter) {
  const auto seals = read_copies(std::move(copies), charter);
  PLEDGER_TRY(seals);
  const FetchedSeal& copy = seals->front();
  const auto next = archived_header(archive, copy.seal.header.number + 1);
  if (next && next->previous != ledger::hash_of(copy.seal.header)) {
    return fail("malformed", "the copy is not the seal that the next one follows");
  }
  return archive.put(copy.files);
}

}  // namespace

void SealRepair::report(ledger::SealNumber number) {
  if (damaged_.size() < kMaxDamaged && damaged_.insert(number).second) {
    spdlog::error("seal {} is damaged on disk; fetching it from a peer", number);
  }
}

// On the replay thread, since only one thread may write the archive.
void SealRepair::receive(SealCopies copies) {
  if (copies.seals.empty()) return;
  const ledger::SealNumber number = copies.first;
  offload(
      context_.threads.replay, context_.threads.loop,
      [archive = archive_, copies = std::move(copies), genesis = context_.setup.genesis]() mutable {
        return repair(*archive, std::move(copies), genesis->charter);
      },
      lifetime_.guard([this, number](const Result<>& repaired) {
        if (!repaired) {
          return spdlog::warn("cannot repair seal {}: {}", number, repaired.error().message);
        }
        if (damaged_.erase(number) > 0) spdlog::info("seal {} is repaired", number);
        if (damaged_.empty()) ask_at_ = {};  // No request is outstanding.
        on_repaired_(number);
      }));
}

void SealRepair::tick() {
  if (damaged_.empty() || context_.now() < ask_at_) return;
  asked_at_ = context_.now();
  ask_at_ = asked_at_ + kAskGap;
  const std::vector<ValidatorId> peers = context_.reachable_peers();
  if (peers.empty()) return;
  asked_.clear();
  for (const ledger::SealNumber number : damaged_) {
    context_.send(*asked_.insert(any_of(peers)).first, SealsWanted{number, 1});
  }
}

void SealRepair::hearing_from(ValidatorId peer) {
  if (!damaged_.empty() && asked_.contains(peer) && context_.now() < asked_at_ + kLongestAskGap)
    ask_at_ = context_.now() + kAskGap;
}

}  // namespace pledger::validator
