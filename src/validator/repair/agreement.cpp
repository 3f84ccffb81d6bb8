#include "validator/repair/agreement.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr Duration kTellGap = 250ms;
constexpr Duration kPollLength = 1s;
constexpr size_t kRecentSeals = 256;

}  // namespace

Agreement::Agreement(Context& context, const Replay& replay, ReadSeals read,
                     Callback<Error> on_diverged)
    : context_(context),
      replay_(replay),
      read_(std::move(read)),
      on_diverged_(std::move(on_diverged)),
      recent_{{replay.head().seal.number, replay.head().seal_hash}},
      last_told_(context.self()) {}

void Agreement::progressed(const Progress& progress) {
  for (const SharedSealed& sealed : progress.seals) {
    recent_[sealed->header.number] = ledger::hash_of(sealed->header);
    if (recent_.size() > kRecentSeals) recent_.erase(recent_.begin());
  }
  if (progress.contradiction) poll(progress.contradiction->number, progress.contradiction->own);
  if (progress.mismatched) poll(progress.head.seal.number, progress.head.seal_hash);
}

void Agreement::receive(ValidatorId from, const SealClaim& claim) {
  newest_claimed_ = std::max(newest_claimed_, claim.number);
  if (const auto own = recent_.find(claim.number); own != recent_.end()) {
    compare(from, claim, own->second);
  } else if (claim.number < recent_.begin()->first) {
    compare_old_seal(from, claim);
  }
  count(from, claim);
}

// A ledger that lacks a committed change of the validators is behind, or has grown from an image
// from before that change. A majority of those must not make others erase the true one, so it only
// asks.
bool Agreement::may_vouch() const {
  return replay_.head().validators->set->version() >= context_.validators()->version();
}

void Agreement::compare(ValidatorId from, const SealClaim& claim, const ledger::SealHash& own) {
  if (claim.wants_reply && may_vouch()) context_.send(from, SealClaim{claim.number, own});
  if (claim.hash != own) poll(claim.number, own);
}

void Agreement::tick() {
  if (context_.now() < tell_at_) return;
  tell_at_ = context_.now() + kTellGap;
  last_told_ = context_.member_after(last_told_);
  if (last_told_ == context_.self()) return;
  // Peers compare no coded seal unasked, and reply only if asked. A validator that differs finds
  // every new root false, so it stands still and would soon be too far behind to be compared at
  // all.
  const Head& head = replay_.head();
  const bool stands_still = std::exchange(told_seal_, head.seal.number) == head.seal.number;
  const bool is_left_behind = stands_still && newest_claimed_ > head.seal.number;
  context_.send(last_told_,
                SealClaim{head.seal.number, head.seal_hash, is_left_behind || !may_vouch()});
}

void Agreement::poll(ledger::SealNumber number, const ledger::SealHash& own) {
  if (context_.now() < poll_.ends) return;
  spdlog::warn("a peer's ledger differs from this one by seal {}; asking the others", number);
  poll_ = {{number, own, true}, context_.now() + kPollLength};
  context_.broadcast(poll_.own);
}

void Agreement::count(ValidatorId from, const SealClaim& claim) {
  if (!poll_.own.wants_reply || claim.wants_reply || claim.number != poll_.own.number) return;
  poll_.replies[from] = claim.hash;
  const auto same = std::ranges::count_if(poll_.replies, [&](const auto& reply) {
    return reply.second == claim.hash && context_.phase_of(reply.first) == ledger::Phase::voting;
  });
  if (claim.hash != poll_.own.hash && same > context_.size() / 2) {
    on_diverged_({kDiverged, fmt::format("a majority has another seal {}", claim.number)});
  }
}

// A validator that is ahead may be the one that differs. A coded seal is dear to read, so it is
// compared only on request.
void Agreement::compare_old_seal(ValidatorId from, const SealClaim& claim) {
  if (!claim.wants_reply && claim.number <= replay_.head().coded.through) return;
  if (std::exchange(reading_, true)) return;
  read_({claim.number, 1, ledger::Part::scan},
        lifetime_.guard([this, from, claim](const std::vector<ledger::SealFiles>& seals) {
          reading_ = false;
          if (seals.empty()) return;
          const auto header = ledger::read_header(seals.front()[index_of(ledger::Part::scan)]);
          if (header) compare(from, claim, ledger::hash_of(*header));
        }));
}

}  // namespace pledger::validator
