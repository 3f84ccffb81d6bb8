#include "validator/repair/seal_repair.h"

#include <spdlog/spdlog.h>

#include "validator/repair/seal_reading.h"

namespace pledger::validator {
namespace {

using Span = SealRepair::Span;

// It asks again only after this much silence from those that it asked.
constexpr Duration kAskGap = 500ms;
constexpr Duration kLongestAskGap = 30s;  // They may be sending something else.
// Further ones are reported again by their next reader.
constexpr size_t kMaxDamaged = 16;
constexpr size_t kRoundsForOneAtArchives = 4;

// The hash that this validator's own ledger gives a seal, if it can be read.
std::optional<ledger::SealHash> known_hash(const store::Archive& archive, const Span& span,
                                           ledger::SealNumber number) {
  if (number == span.newest && span.newest_hash) return span.newest_hash;
  const auto next = archive.header(number + 1);
  return next ? std::optional(next->previous) : std::nullopt;
}

// For a seal before the newest whose hash is not known: a damaged one after it whose hash is. The
// steps double, since a lost file can have held 65,536 seals.
ledger::SealNumber end_of_damage(const store::Archive& archive, const Span& span,
                                 ledger::SealNumber unknown) {
  ledger::SealNumber known = span.newest;
  for (ledger::SealNumber step = 1; known - unknown > 1; step *= 2) {
    step = std::min(step, (known - unknown) / 2);
    const ledger::SealNumber probe = unknown + step;
    (known_hash(archive, span, probe) ? known : unknown) = probe;
  }
  return known;
}

std::optional<ledger::SealNumber> if_damaged(const store::Archive& archive, const Span& span,
                                             ledger::SealNumber number) {
  const bool is_dropped = number < archive.first() && number <= span.coded_through;
  if (is_dropped || number > span.newest) return {};
  const auto files = archive.read(number);
  return !files && files.error().code == store::kDamaged ? std::optional(number) : std::nullopt;
}

struct RepairStep {
  bool is_repaired = false;
  std::optional<ledger::SealNumber> next;  // A damaged seal whose copy can be checked.
};

Result<RepairStep> repair(store::Archive& archive, const Span& span, SealCopies copies,
                          const ledger::Charter& charter) {
  const ledger::SealNumber number = copies.first;
  const std::optional<ledger::SealHash> hash = known_hash(archive, span, number);
  if (!hash) {
    if (number >= span.newest) return RepairStep{};
    return RepairStep{.next = if_damaged(archive, span, end_of_damage(archive, span, number))};
  }
  const auto seals = read_copies(std::move(copies), charter);
  PLEDGER_TRY(seals);
  const FetchedSeal& copy = seals->front();
  if (*hash != ledger::hash_of(copy.seal.header)) {
    return fail("malformed", "the copy is not this ledger's seal");
  }
  PLEDGER_TRY(archive.put(copy.files));
  return RepairStep{.is_repaired = true, .next = if_damaged(archive, span, number - 1)};
}

}  // namespace

void SealRepair::report(ledger::SealNumber number) {
  if (damaged_.size() < kMaxDamaged && damaged_.insert(number).second) {
    spdlog::error("seal {} is damaged on disk; fetching it from a peer", number);
  }
}

// On the replay thread, since only one thread may write the archive.
void SealRepair::receive(ValidatorId from, SealCopies copies) {
  if (copies.seals.empty()) return;
  const ledger::SealNumber number = copies.first;
  offload(
      context_.threads.replay, context_.threads.loop,
      [archive = archive_, span = span_(), copies = std::move(copies),
       genesis = context_.setup.genesis]() mutable {
        return repair(*archive, span, std::move(copies), genesis->charter);
      },
      lifetime_.guard([this, from, number](const Result<RepairStep>& step) {
        if (!step) {
          return spdlog::warn("cannot repair seal {}: {}", number, step.error().message);
        }
        const bool was_awaited = damaged_.erase(number) > 0;
        if (damaged_.empty()) ask_at_ = {};  // No request is outstanding.
        if (step->is_repaired) {
          if (was_awaited) spdlog::info("seal {} is repaired", number);
          on_repaired_(number);
        }
        if (was_awaited && step->next) go_on_with(*step->next, from);
      }));
}

// It takes the place of the last one. Any other peer may have lost the same file, and each request
// that brings nothing holds the stretch up until the next round.
void SealRepair::go_on_with(ledger::SealNumber number, ValidatorId supplier) {
  if (!damaged_.insert(number).second) return;
  if (damaged_.size() == 1) begin_round();
  ask(supplier, number);
}

void SealRepair::tick() {
  if (damaged_.empty() || context_.now() < ask_at_) return;
  begin_round();
  const std::vector<ValidatorId> peers = context_.reachable_peers();
  // Every peer may have lost the same seal.
  if (++rounds_ % kRoundsForOneAtArchives == 0 && downloads_ == 0) {
    for (const ledger::SealNumber number : damaged_) ask(context_.self(), number);
  }
  if (peers.empty()) return;
  for (const ledger::SealNumber number : damaged_) ask(any_of(peers), number);
}

void SealRepair::begin_round() {
  asked_at_ = context_.now();
  ask_at_ = asked_at_ + kAskGap;
  asked_.clear();
}

void SealRepair::ask(ValidatorId peer, ledger::SealNumber number) {
  if (peer != context_.self()) {
    asked_.insert(peer);
    return context_.send(peer, SealsWanted{number, 1});
  }
  if (!archives_.is_worth_asking()) return;
  ++downloads_;
  archives_.read(number, number, SIZE_MAX, [=, this](std::vector<ledger::SealFiles> seals) {
    --downloads_;
    receive(peer, {.first = number, .seals = std::move(seals)});
  });
}

void SealRepair::hearing_from(ValidatorId peer) {
  if (!damaged_.empty() && asked_.contains(peer) && context_.now() < asked_at_ + kLongestAskGap)
    ask_at_ = context_.now() + kAskGap;
}

}  // namespace pledger::validator
