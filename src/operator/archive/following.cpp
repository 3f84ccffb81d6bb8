#include "archive/following.h"

#include <spdlog/spdlog.h>

#include "chain/feed.h"
#include "discovery/discovery.h"

namespace pledger::archive {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

// Each write is an object for good, so seals are gathered for this long once it has caught up.
constexpr Duration kWriteGap = 500ms;
constexpr Duration kRetryGap = 200ms;
constexpr Duration kRefusalGap = 2s;
// A validator that gives seals slowly on purpose holds the archive up for no longer than this.
constexpr Duration kLongestTurn = 10s;
constexpr Duration kLeastSilence = 2500ms;  // A validator holds a poll for a second.
constexpr Duration kMostSilence = 40s;

Duration time_until(SteadyClock::time_point time) {
  return std::chrono::duration_cast<Duration>(time - SteadyClock::now());
}

class Following {
 public:
  Following(Shared& shared, Follower& follower) : shared_(shared), follower_(follower) {}

  // Gives how long to rest.
  Duration step() {
    const auto began = SteadyClock::now();
    if (sources_.empty() || began > turn_ends_) choose_validator();
    const ledger::SealNumber before = end();
    const Result<bool> has_advanced = follower_.advance(sources_);
    note_progress();
    if (has_advanced.value_or(false)) {
      silence_ = std::max(kLeastSilence, silence_ - silence_ / 16);
      const bool is_far_behind = shared_.survey.newest() > end() + ledger::kWindowSeals / 8;
      return is_far_behind || end() == before ? Duration{} : time_until(began + kWriteGap);
    }
    hear_of_changes(sources_);
    if (!has_advanced) return give_up_on_validator(has_advanced.error());
    if (shared_.survey.newest() > end()) sources_.clear();
    return time_until(began + kRetryGap);
  }

 private:
  ledger::SealNumber end() const { return shared_.contents->end().number(); }

  // The next in turn of those that have more, or else of those that answer, or else of all.
  void choose_validator() {
    const std::vector<Survey::Claim> claims = shared_.survey.claims();
    ledger::ValidatorIds choices;
    for (const bool must_have_more : {true, false}) {
      if (!choices.empty()) break;
      for (const Survey::Claim& claim : claims) {
        if (!must_have_more || claim.seal > end()) choices.push_back(claim.id);
      }
    }
    if (choices.empty()) choices = shared_.contents->validators()->members();
    const auto next = std::ranges::upper_bound(choices, validator_);
    validator_ = next == choices.end() ? choices.front() : *next;
    sources_ = shared_.sources_with(validator_, silence_);
    turn_ends_ = SteadyClock::now() + kLongestTurn;
    hear_of_changes(sources_);
    if (!shared_.survey.newest()) ask_elsewhere();
  }

  // The validators that it knows may all have been replaced. So it asks, in turn, every address in
  // its settings, and the validators of an act that it has yet to take.
  void ask_elsewhere() {
    std::vector<net::Address> addresses = shared_.config.validators;
    std::ranges::copy(shared_.config.archives, std::back_inserter(addresses));
    const ledger::SharedSet heard = follower_.heard();
    for (const ledger::ValidatorId id : heard->members()) {
      if (id >= shared_.config.validators.size())
        addresses.push_back(shared_.survey.address_of(*heard, id));
    }
    const net::Address& address = addresses[addresses_asked_++ % addresses.size()];
    hear_of_changes({chain::open_feed(address, discovery::trust_anyone(), kLeastSilence)});
  }

  // From the first that answers. A validator that is starting, or has halted, still gives them.
  void hear_of_changes(const chain::Sources& sources) {
    const ledger::SharedSet before = shared_.contents->validators();
    for (const auto& source : sources) {
      const auto updates = source->updates();
      if (!updates) continue;
      if (const Result<> taken = follower_.learn(*updates, *source); !taken)
        complaints_.note("write the validators' new set", taken.error());
      break;
    }
    const ledger::SharedSet after = shared_.contents->validators();
    if (after == before) return;
    std::ignore = save_set(shared_.config, *after);
    shared_.survey.follow(after);
    if (after->epoch() > before->epoch()) shared_.metrics.refuses_history.Set(0);
    turn_ends_ = {};
  }

  void note_progress() {
    shared_.set_coded(follower_.coded());
    const Notes noted = shared_.notes();
    const ledger::Epoch epoch = shared_.contents->validators()->epoch();
    const ledger::SealNumber written = shared_.contents->end().written;
    if (written == noted.archived && epoch == noted.epoch) return;
    shared_.change_notes([&](Notes& notes) {
      notes.archived = written;
      notes.epoch = epoch;
    });
  }

  Duration give_up_on_validator(const Error& error) {
    sources_.clear();
    if (error.code == "timeout") silence_ = std::min(kMostSilence, 2 * silence_);
    if (error.code != kUnsoundSeal && error.code != chain::kOtherHistory) {
      complaints_.note("archive seals", error);
      return kRetryGap;
    }
    if (shared_.metrics.refuses_history.Value() == 0)
      spdlog::error("{}. See the runbook's \"Two histories\" and \"A bad proof\"", error.message);
    shared_.metrics.refuses_history.Set(1);
    return kRefusalGap;
  }

  Shared& shared_;
  Follower& follower_;
  chain::Sources sources_;
  ledger::ValidatorId validator_ = 0;
  size_t addresses_asked_ = 0;
  SteadyClock::time_point turn_ends_;
  Duration silence_ = kLeastSilence;
  Complaints complaints_;
};

}  // namespace

void keep_following(const std::stop_token& stop, Shared& shared, Follower& follower) {
  for (Following following(shared, follower); !stop.stop_requested();) rest(stop, following.step());
}

}  // namespace pledger::archive
