#include "archive/survey.h"

#include <absl/strings/numbers.h>

#include "discovery/discovery.h"
#include "protocol/routes.h"

namespace pledger::archive {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSurveyGap = 250ms;
constexpr Duration kClaimLife = 3s;
constexpr size_t kMostSightings = 4096;

}  // namespace

Survey::Survey(std::vector<net::Address> configured, const ledger::SharedSet& set)
    : configured_(std::move(configured)) {
  follow(set);
  loop_.post([this] { ask_all(); });
}

net::Address Survey::address_of(const ledger::ValidatorSet& set, ledger::ValidatorId id) const {
  return discovery::address_of(set, configured_, id);
}

// Whatever a validator gives proves itself, so one whose certificate has expired will do.
void Survey::follow(const ledger::SharedSet& set) {
  loop_.call([&] {
    asked_.clear();
    for (const ledger::ValidatorId id : set->members()) {
      asked_[id].client = net::HttpClient::open(
          loop_, {.server = address_of(*set, id), .tls = discovery::trust_anyone()});
    }
    const std::lock_guard lock(mutex_);
    std::erase_if(heard_, [&](const auto& one) { return !set->is_member(one.first); });
  });
}

void Survey::ask_all() {
  loop_.after(kSurveyGap, [this] { ask_all(); });
  for (auto& [id, asked] : asked_) {
    if (std::exchange(asked.is_awaited, true)) continue;
    asked.client->request(
        {.target = protocol::kNewestSealPath}, 2 * kClaimLife,
        [this, id = id](const Result<net::HttpResponse>& response) {
          asked_.at(id).is_awaited = false;
          Heard heard{.at = loop_.now(), .is_in_quorum = response && response->status == 200};
          const bool is_number =
              response && absl::SimpleAtoi(std::string(as_text(response->body)), &heard.seal);
          const std::lock_guard lock(mutex_);
          if (is_number) heard_[id] = heard;
          if (!is_number) heard_.erase(id);
        });
  }
  const std::optional<ledger::SealNumber> seal = newest();
  if (!seal) return;
  const std::lock_guard lock(mutex_);
  // Dropping a sighting can only overstate the lag.
  if (ahead_.size() == kMostSightings || (!ahead_.empty() && ahead_.back().seal == *seal))
    ahead_.pop_back();
  while (!ahead_.empty() && ahead_.back().seal > *seal) ahead_.pop_back();  // After a recovery.
  ahead_.push_back({*seal, loop_.now()});
}

std::vector<Survey::Claim> Survey::claims() const {
  const std::lock_guard lock(mutex_);
  std::vector<Claim> claims;
  for (const auto& [id, heard] : heard_) {
    if (loop_.now() - heard.at < kClaimLife) claims.push_back({id, heard.seal, heard.is_in_quorum});
  }
  return claims;
}

std::optional<ledger::SealNumber> Survey::newest() const {
  std::vector<Claim> all = claims();
  std::erase_if(all, [](const Claim& one) { return !one.is_in_quorum; });
  if (all.empty()) return std::nullopt;
  std::ranges::sort(all, std::greater(), &Claim::seal);
  return all[all.size() > 2 ? 1 : 0].seal;
}

Duration Survey::lag(ledger::SealNumber archived) {
  const std::lock_guard lock(mutex_);
  for (; !ahead_.empty() && ahead_.front().seal <= archived; ahead_.pop_front())
    level_at_ = ahead_.front().at;
  return loop_.now() - level_at_.value_or(started_at_);
}

bool Survey::has_been_level() const {
  const std::lock_guard lock(mutex_);
  return level_at_.has_value();
}

}  // namespace pledger::archive
