#include "relay/givers.h"

namespace pledger::relay {
namespace {

constexpr size_t kMostGifts = 1024;
constexpr Duration kMemory = std::chrono::minutes(1);

}  // namespace

void Givers::on_given(const protocol::FeedRange& range, uint64_t seals, ValidatorId giver) {
  if (gifts_.size() == kMostGifts) gifts_.pop_front();
  gifts_.push_back({range, seals, giver, ports_.loop.now()});
}

const std::set<ValidatorId>& Givers::on_wanted(const protocol::FeedRange& range) {
  const Instant now = ports_.loop.now();
  if (passed_over_at_ < now - kMemory) passed_over_.clear();
  const auto last = std::find_if(gifts_.rbegin(), gifts_.rend(), [&](const Gift& gift) {
    return gift.range.part == range.part && gift.range.is_summary == range.is_summary &&
           gift.range.is_header_only == range.is_header_only &&
           range.first - gift.range.first < gift.seals;
  });
  if (last == gifts_.rend() || last->given_at < now - kMemory) return passed_over_;
  passed_over_at_ = now;
  passed_over_.insert(last->giver);
  if (!ports_.roster.choose([this](ValidatorId id) { return passed_over_.contains(id); }))
    passed_over_ = {last->giver};
  return passed_over_;
}

}  // namespace pledger::relay
