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
  if (progress.mismatched) poll(progress.head.seal.number, progress.head.seal_hash);
}

void Agreement::receive(ValidatorId from, const SealClaim& claim) {
  newest_claimed_ = std::max(newest_claimed_, claim.number);
  if (const auto own = recent_.find(claim.number); own != recent_.end()) {
    if (claim.wants_reply) context_.send(from, SealClaim{claim.number, own->second});
    if (claim.hash != own->second) poll(claim.number, own->second);
  } else if (claim.wants_reply && claim.number < recent_.begin()->first) {
    reply_for_old_seal(from, claim.number);
  }
  count(from, claim);
}

void Agreement::tick() {
  if (context_.now() < tell_at_) return;
  tell_at_ = context_.now() + kTellGap;
  last_told_ = context_.member_after(last_told_);
  if (last_told_ == context_.self()) return;
  // Peers compare only their recent seals unasked. A validator that differs finds every new root
  // false, so it stands still and would soon be too far behind to be compared at all.
  const Head& head = replay_.head();
  const bool stands_still = std::exchange(told_seal_, head.seal.number) == head.seal.number;
  const bool is_left_behind = stands_still && newest_claimed_ > head.seal.number;
  context_.send(last_told_, SealClaim{head.seal.number, head.seal_hash, is_left_behind});
}

void Agreement::poll(ledger::SealNumber number, const ledger::SealHash& own) {
  if (context_.now() < poll_.ends) return;
  spdlog::warn("a peer's ledger differs from this one by seal {}; asking the others", number);
  poll_ = {{number, own, true}, context_.now() + kPollLength};
  context_.broadcast(poll_.own);
}

void Agreement::count(ValidatorId from, const SealClaim& claim) {
  if (!poll_.own.wants_reply || claim.number != poll_.own.number) return;
  poll_.replies[from] = claim.hash;
  const auto same = std::ranges::count_if(poll_.replies, [&](const auto& reply) {
    return reply.second == claim.hash && context_.phase_of(reply.first) == ledger::Phase::voting;
  });
  if (claim.hash != poll_.own.hash && same > context_.size() / 2) {
    on_diverged_({kDiverged, fmt::format("a majority has another seal {}", claim.number)});
  }
}

void Agreement::reply_for_old_seal(ValidatorId to, ledger::SealNumber number) {
  if (std::exchange(reading_, true)) return;
  read_({number, 1, ledger::Part::scan},
        lifetime_.guard([this, to](const std::vector<ledger::SealFiles>& seals) {
          reading_ = false;
          if (seals.empty()) return;
          const auto header = ledger::read_header(seals.front()[index_of(ledger::Part::scan)]);
          if (header) context_.send(to, SealClaim{header->number, ledger::hash_of(*header)});
        }));
}

}  // namespace pledger::validator
