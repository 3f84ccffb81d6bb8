#include "contracts/pool/wallet/giving_way.h"

#include "crypto/random.h"

namespace pledger::pool {
namespace {

bool defeats(const Effects& effects, const plan::Job& job) {
  const auto is_needed = [&](const NumberedKey& key) {
    if (key.series == Series::refusal)
      return std::ranges::count(job.refusal_keys, key.line, &NumberedKey::line) > 0;
    if (key.series == Series::stamp) return !job.stamps.empty() && job.receiver == key.line;
    return (key.series == Series::serial || key.series == Series::window) && job.serial &&
           job.serial->borrower == key.line;
  };
  if (std::ranges::any_of(effects.keys, is_needed)) return true;
  return std::ranges::any_of(job.inputs, [&](const plan::Piece& input) {
    return std::ranges::count(effects.spent, input.id) > 0;
  });
}

}  // namespace

void GivingWay::on_read(const Effects& effects, bool is_own) {
  if (!host_.ready()) return;
  if (effects.knock) return on_knock(*effects.knock, is_own);
  if (is_own || is_in_force()) return;
  // Before format 4 a knock poses as a bank's request on one of its lines.
  const bool may_always_knock = has_numbered_keys(host_.follower().head()->anchor().format);
  for (const auto& [id, job] : in_flight_) {
    if ((may_always_knock || job.competes()) && !job.items.empty() && defeats(effects, job))
      return on_beaten(job);
  }
}

void GivingWay::on_knock(const Knock& knock, bool is_own) {
  if (knock.seconds == 0 && (!last_ || last_->knock.name != knock.name)) return;
  const Duration pause = std::chrono::seconds(knock.seconds);
  last_ = {knock, is_own, host_.loop().now() + pause};
  host_.loop().after(pause, lifetime_.guard([this] { host_.wake(); }));
  if (!loser_) return;
  loser_->is_to_knock = false;
  loser_->patient_until = last_->until + kPatience;
}

void GivingWay::on_beaten(const plan::Job& job) {
  const Instant now = host_.loop().now();
  const MemberId borrower = job.serial ? job.serial->borrower : job.receiver.value_or(0);
  if (!loser_) loser_ = Loser{{job.items.front().rank}, borrower, now + kPatience};
  loser_->is_to_knock = now >= loser_->patient_until;
  if (!loser_->is_to_knock) return;
  // Those behind it would otherwise each have to lose for as long.
  for (const auto& [id, other] : in_flight_) {
    for (const plan::Job::Item& item : other.items) loser_->ranks.insert(item.rank);
  }
}

void GivingWay::on_settled(wallet::Rank rank) {
  if (loser_ && loser_->ranks.erase(rank) > 0 && loser_->ranks.empty()) loser_.reset();
}

std::optional<Knock> GivingWay::take_knock() {
  if (!loser_ || !std::exchange(loser_->is_to_knock, false)) return std::nullopt;
  const Knock knock{loser_->borrower, crypto::random<uint32_t>(), loser_->seconds};
  loser_->patient_until = host_.loop().now() + std::chrono::seconds(knock.seconds);
  loser_->seconds = std::min<uint8_t>(2 * knock.seconds, kMostSeconds);
  return knock;
}

std::optional<Knock> GivingWay::take_withdrawal() {
  const auto competes = [](const auto& entry) { return entry.second.competes(); };
  if (!is_in_force() || !last_->is_own || loser_ || std::ranges::any_of(in_flight_, competes))
    return std::nullopt;
  const Knock knock = std::exchange(last_, std::nullopt).value().knock;
  return Knock{knock.borrower, knock.name, 0};
}

}  // namespace pledger::pool
