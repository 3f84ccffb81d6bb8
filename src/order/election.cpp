#include "order/election.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace pledger::order {
namespace {

constexpr unsigned kMaxDoublings = 3;

bool is_behind(Point log, Point other) {
  return std::tie(log.term, log.index) < std::tie(other.term, other.index);
}

// Shorter than the election timeout, since voters did not all hear the leader's last message.
Duration loyalty(const Config& config) { return config.election_timeout * 2 / 3; }

}  // namespace

Election::Election(Local& local, Instant now)
    : local_(local), last_leader_(local.config.voters - 1), loyal_until_(now) {
  wait({}, now);
}

NodeId Election::turn() const {
  const Config& config = local_.config;
  return (config.self + config.voters - 1 - last_leader_) % config.voters;
}

// Grows while elections fail, in case disks are too slow to save a vote in time.
Duration Election::patience() const {
  const unsigned doublings = std::clamp(leaderless_terms_, 1U, kMaxDoublings + 1) - 1;
  return local_.config.election_timeout * (1U << doublings);
}

void Election::wait(Duration span, Instant now) {
  stage_.reset();
  opening_ = Stage::probe;
  campaign_at_ = now + span + turn() * local_.config.turn;
}

void Election::leader_heard(NodeId leader, Instant now) {
  if (leader == last_leader_ && now < doubts_leader_until_) return;
  last_leader_ = leader;
  leaderless_terms_ = 0;
  loyal_until_ = now + loyalty(local_.config);
  wait(local_.config.election_timeout, now);
  opening_ = Stage::pre_vote;
}

void Election::leader_disconnected(Instant now) {
  loyal_until_ = now;
  // The others need a moment to notice too, and its last messages may still be arriving.
  const Duration moment = local_.config.heartbeat / 2;
  doubts_leader_until_ = now + moment;
  wait(moment, now);
  opening_ = Stage::pre_vote;
}

void Election::term_raised(Instant now) {
  ++leaderless_terms_;
  owed_ballot_.reset();
  wait(patience(), now);
}

void Election::withdraw(Instant now) { wait(local_.config.election_timeout, now); }

void Election::on_canvass(const Sender& from, const Canvass& canvass, Instant now) {
  if (canvass.stage == Stage::vote) {
    if (cast_vote(from, canvass, now)) return;
  } else if (would_support(from, canvass, now)) {
    if (canvass.stage == Stage::pre_vote) withdraw(now);
    return local_.send(from.id, from.nonce, Ballot{canvass.stage, true, local_.log.last()});
  }
  local_.send(from.id, from.nonce, Ballot{canvass.stage, false, local_.log.last()});
}

bool Election::would_support(const Sender& from, const Canvass& canvass, Instant now) const {
  const Point last = local_.log.last();
  if (now < loyal_until_ || is_behind(canvass.last, last) || stage_ == Stage::vote) return false;
  if (stage_ != Stage::pre_vote || is_behind(last, canvass.last)) return true;
  return std::pair(canvass.turn, from.id) < std::pair(turn(), local_.config.self);
}

bool Election::cast_vote(const Sender& from, const Canvass& canvass, Instant now) {
  const Vote vote{from.id, from.nonce};
  if (local_.log.hard_state().vote.value_or(vote) != vote) return false;
  if (is_behind(canvass.last, local_.log.last())) return false;
  local_.save(local_.term(), vote);
  owed_ballot_ = from;
  loyal_until_ = now + loyalty(local_.config);
  wait(patience(), now);
  return true;
}

void Election::on_ballot(const Sender& from, const Ballot& ballot) {
  if (ballot.stage != stage_ || !ballot.granted) return;
  if (stage_ == Stage::vote && from.standing != Standing::trusted) {
    // A node that restarted during the election may have forgotten a commit made during it.
    const auto& earlier = pre_voters_[from.id];
    if (!earlier || earlier->voter.nonce != from.nonce) return;
  }
  supporters_[from.id] = {from, ballot.last};
}

void Election::begin(Stage stage, Instant now) {
  const Config& config = local_.config;
  if (stage == Stage::vote) {
    local_.save(local_.term() + 1, Vote{config.self, local_.recovery.nonce()});
    term_raised(now);
    pre_voters_ = std::move(supporters_);
  } else {
    withdraw(now);
  }
  stage_ = stage;
  supporters_.assign(config.voters, std::nullopt);
  for (NodeId id = 0; id < config.voters; ++id) {
    if (id != config.self) local_.send(id, 0, Canvass{stage, local_.log.last(), turn()});
  }
}

bool Election::has_quorum() {
  // Writes are ordered, so once its own vote is synced, so is the log that it campaigned on.
  if (stage_ == Stage::vote && !local_.log.hard_state_synced()) return false;
  const Sender self{local_.config.self, local_.recovery.nonce(), local_.recovery.standing()};
  supporters_[self.id] = {self, local_.log.last()};
  Tally tally;
  for (const auto& supporter : supporters_) {
    if (supporter) tally.add(supporter->voter.standing);
  }
  return local_.quorum().is_met_by(tally);
}

std::optional<Supporters> Election::advance(Instant now) {
  if (owed_ballot_ && local_.log.hard_state_synced()) {
    const Sender candidate = *std::exchange(owed_ballot_, std::nullopt);
    local_.send(candidate.id, candidate.nonce, Ballot{Stage::vote, true, local_.log.last()});
  }
  if (now >= campaign_at_ && !(stage_ && has_quorum())) begin(opening_, now);
  while (stage_ && has_quorum()) {
    if (stage_ == Stage::vote) {
      leader_heard(local_.config.self, now);
      return std::move(supporters_);
    }
    begin(stage_ == Stage::probe ? Stage::pre_vote : Stage::vote, now);
  }
  return std::nullopt;
}

}  // namespace pledger::order
