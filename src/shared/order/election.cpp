#include "order/election.h"

#include <algorithm>
#include <utility>

namespace pledger::order {
namespace {

constexpr unsigned kMaxDoublings = 3;
// A node whose host is stuck lets this many election timeouts pass before its turn. It must still
// campaign in the end, since it may have the only log that the others would vote for.
constexpr unsigned kTimeoutsWhileStuck = 4;

bool outranks(NodeId id, const RequestVote& request, NodeId other_id, const RequestVote& other) {
  if (request.last != other.last) return is_behind(other.last, request.last);
  return std::pair(request.turn, id) < std::pair(other.turn, other_id);
}

// Shorter than the timeout, since voters did not all hear the leader's last message.
Duration loyalty(Duration timeout) { return timeout * 2 / 3; }

// The shortest timeout whose loyalty still lasts from one heartbeat to the next. At a distance it
// is worth waiting for as long as an election would take, which also covers a lost packet.
Duration overdue_after(const Local& local) {
  return local.config.heartbeat * 8 / 5 + 2 * local.round_trip;
}

// What a voter signs in answer to that candidate's request. A probe binds nobody.
std::optional<Claim> claim_of(Stage stage, Term asked_in, Start candidate) {
  if (stage == Stage::probe) return std::nullopt;
  if (stage == Stage::pre_vote) return PreVoteClaim{asked_in + 1};
  return VoteClaim{asked_in, candidate};
}

}  // namespace

Election::Election(Local& local, Instant now)
    : local_(local), last_leader_(local.log.all_voters().back()), loyal_until_(now) {
  wait({}, now);
}

// A voter that is leaving may be the only one with the entry that removes it. Those who lack that
// entry need its vote and cannot get it, so it campaigns until it knows that the entry has
// committed. Likewise a joiner may be a voter only in the shorter log of a candidate that needs it.
bool Election::may_campaign(Instant now) const {
  if (!local_.may_lead) return false;
  if (now < needed_until_) return true;
  const Index changed_at = local_.log.membership_index();
  return local_.is_voter() || (local_.commit < changed_at &&
                               local_.log.membership_at(changed_at - 1).has(local_.config.self));
}

NodeId Election::turn() const {
  const NodeIds& voters = local_.log.all_voters();
  const auto first = std::ranges::upper_bound(voters, last_leader_);
  const auto own = std::ranges::lower_bound(voters, local_.config.self);
  return (own - first + std::ssize(voters)) % std::ssize(voters);
}

// Far followers miss a leader that has handed over before they hear of its successor.
NodeId Election::rank() const { return appointment_ ? 0 : turn() + 1; }

// Grows while elections fail, in case disks are too slow to save a vote in time.
Duration Election::patience() const {
  const unsigned doublings = std::clamp(leaderless_terms_, 1U, kMaxDoublings + 1) - 1;
  return local_.config.election_timeout * (1U << doublings);
}

void Election::wait(Duration span, Instant now) {
  stage_.reset();
  favourite_.reset();
  first_stage_ = Stage::probe;
  campaign_at_ = now + span + turn() * local_.config.turn;
  if (local_.is_host_stuck(now)) campaign_at_ += kTimeoutsWhileStuck * patience();
}

void Election::leader_heard(NodeId leader, Instant now) {
  if (leader != last_leader_ || now >= doubts_leader_until_) accept(leader, now);
}

void Election::accept(NodeId leader, Instant now) {
  const Config& config = local_.config;
  if (leader != last_leader_ || now >= overdue_at_) punctual_since_ = now;
  overdue_at_ = now + overdue_after(local_);
  const bool is_punctual = config.punctual_after && now - punctual_since_ >= *config.punctual_after;
  const Duration timeout = is_punctual ? overdue_after(local_) : config.election_timeout;
  last_leader_ = leader;
  leaderless_terms_ = 0;
  appointment_.reset();
  needed_until_ = Instant::min();
  loyal_until_ = now + loyalty(timeout);
  wait(timeout, now);
  first_stage_ = Stage::pre_vote;
}

void Election::leader_disconnected(Instant now) {
  loyal_until_ = now;
  // Its last messages may still be arriving.
  doubts_leader_until_ = now + local_.config.heartbeat / 2;
  wait({}, now);
  first_stage_ = Stage::pre_vote;
  // Nodes that noticed the leader's loss sooner were refused, and still wait for this node's
  // support.
  for (const auto& [id, refused] : std::exchange(refused_, {})) {
    if (now - refused.at < loyalty(local_.config.election_timeout))
      on_request_vote(refused.from, refused.request, now);
  }
}

void Election::other_disconnected(NodeId peer, Instant now) {
  refused_.erase(peer);
  if (favourite_ && favourite_->from.id == peer) leader_disconnected(now);
}

void Election::appoint(const Signature& appointment, Instant now) {
  leader_disconnected(now);
  appointment_ = appointment;
  if (may_campaign(now)) begin(Stage::pre_vote, now);
}

void Election::term_raised(Instant now) {
  ++leaderless_terms_;
  owed_reply_.reset();
  refused_.clear();
  wait(patience(), now);
}

void Election::withdraw(Instant now) { wait(local_.config.election_timeout, now); }

void Election::on_request_vote(const Sender& from, const RequestVote& request, Instant now) {
  if (now >= loyal_until_ && is_behind(request.last, local_.log.last()))
    needed_until_ = now + 2 * patience();
  if (request.stage == Stage::vote) {
    if (cast_vote(from, request, now)) return;
  } else if (would_support(from, request, now)) {
    if (request.stage == Stage::pre_vote) give_way({from, request, now});
    return reply(from, request.stage, true);
  } else if (now < loyal_until_) {
    if (request.stage == Stage::pre_vote) refused_[from.id] = {from, request, now};
  } else if (!stage_ && first_stage_ == Stage::pre_vote && !local_.is_host_stuck(now)) {
    campaign_at_ = now;  // Its log is longer, so waiting for its turn would only hold others up.
  }
  reply(from, request.stage, false);
}

void Election::reply(const Sender& to, Stage stage, bool granted) {
  VoteReply reply{stage, granted, local_.log.last()};
  const std::optional<Claim> claim = claim_of(stage, to.term, {to.id, to.nonce});
  if (granted && claim) reply.signature = local_.notary.sign(*claim);
  local_.send(to.id, to.nonce, reply).term = to.term;
}

bool Election::is_appointed(const Sender& from, const RequestVote& request) const {
  const std::optional<Start> leader = local_.elected();
  return leader && request.appointment &&
         local_.notary.is_signed_by(leader->node, AppointmentClaim{local_.term(), from.id},
                                    *request.appointment);
}

bool Election::would_support(const Sender& from, const RequestVote& request, Instant now) const {
  const Point last = local_.log.last();
  const bool is_loyal = now < loyal_until_ && !is_appointed(from, request);
  if (is_loyal || is_behind(request.last, last) || stage_ == Stage::vote) return false;
  // Its vote would never leave, and the candidate's futile terms would hold back a better one.
  if (local_.is_log_stuck(now)) return false;
  // A voter that is leaving hears of no rival, so it would not give way, and could split each vote.
  if (favourite_ && !local_.log.membership().has(from.id) &&
      outranks(favourite_->from.id, favourite_->request, from.id, request) &&
      favourite_->from.id != from.id) {
    return false;
  }
  const RequestVote own{.last = last, .turn = rank()};
  return stage_ != Stage::pre_vote || outranks(from.id, request, local_.config.self, own);
}

void Election::give_way(const Candidacy& candidacy) {
  const bool is_best = !favourite_ || outranks(candidacy.from.id, candidacy.request,
                                               favourite_->from.id, favourite_->request);
  const Candidacy best = is_best ? candidacy : *favourite_;
  withdraw(candidacy.at);
  favourite_ = best;
}

bool Election::cast_vote(const Sender& from, const RequestVote& request, Instant now) {
  const Start vote{from.id, from.nonce};
  if (local_.log.hard_state().vote.value_or(vote) != vote) return false;
  if (is_behind(request.last, local_.log.last())) return false;
  local_.save_vote(vote);
  owed_reply_ = from;
  loyal_until_ = now + loyalty(local_.config.election_timeout);
  wait(patience(), now);
  favourite_ = {from, request, now};
  return true;
}

void Election::on_vote_reply(const Sender& from, const VoteReply& reply) {
  // Checking more signatures than a quorum has would only hold up the next stage.
  if (reply.stage != stage_ || !reply.granted || has_quorum()) return;
  if (stage_ == Stage::vote && local_.standing_of(from) != Standing::trusted) {
    // A node that restarted during the election may have forgotten a commit made during it.
    const auto earlier = pre_voters_.find(from.id);
    if (earlier == pre_voters_.end() || earlier->second.voter.nonce != from.nonce) return;
  }
  const std::optional<Claim> claim = claim_of(reply.stage, local_.term(), local_.start());
  if (claim && !local_.notary.is_signed_by(from.id, *claim, reply.signature)) return;
  supporters_[from.id] = {from, reply.last, reply.signature};
}

std::optional<RequestVote> Election::request() const {
  if (!stage_) return std::nullopt;
  RequestVote request{*stage_, local_.log.last(), rank(), appointment_};
  if (stage_ == Stage::probe) request.electors = local_.log.membership();
  return request;
}

Mandate Election::mandate() const {
  Mandate mandate;
  if (stage_ == Stage::vote) mandate.leader = local_.start();
  for (const auto& [id, supporter] : supporters_)
    mandate.ballots.push_back({id, supporter.signature});
  return mandate;
}

void Election::begin(Stage stage, Instant now) {
  const NodeId self = local_.config.self;
  if (stage == Stage::vote) {
    local_.enter_term(local_.term() + 1, mandate());
    // The votes will name its nonce, so that must be the one under which it will rejoin.
    local_.recovery.rejoin_after(local_.log.newest_start(self));
    local_.save_vote(local_.start());
    term_raised(now);
    pre_voters_ = std::move(supporters_);
  } else {
    withdraw(now);
  }
  stage_ = stage;
  const std::optional<Claim> claim = claim_of(stage, local_.term(), local_.start());
  supporters_ = {{self, {.signature = claim ? local_.notary.sign(*claim) : Signature{}}}};
  local_.send_to_all(*request(), stage == Stage::vote ? local_.mandate() : std::nullopt);
}

bool Election::has_quorum() {
  // Writes are ordered, so once its own vote is synced, so is the log that it campaigned on.
  if (stage_ == Stage::vote && !local_.log.hard_state_synced()) return false;
  Supporter& own = supporters_.at(local_.config.self);
  own.voter = {local_.config.self, local_.recovery.nonce(), local_.recovery.standing()};
  own.last = local_.log.last();
  return local_.quorum().is_met_by([&](NodeId id) {
    const auto found = supporters_.find(id);
    return found == supporters_.end() ? std::nullopt
                                      : std::optional(local_.standing_of(found->second.voter));
  });
}

// A node whose disk hangs would win every vote and never lead, since it cannot save its own. And
// where every disk is slow, a voter must not start a new round before its vote in this one has
// left.
bool Election::waits_for_disk(Instant now) const {
  const Log& log = local_.log;
  return (log.hard_state().vote && !log.hard_state_synced()) || local_.is_log_stuck(now);
}

std::optional<Victory> Election::advance(Instant now) {
  if (owed_reply_ && local_.log.hard_state_synced()) {
    reply(*std::exchange(owed_reply_, std::nullopt), Stage::vote, true);
  }
  if (now >= campaign_at_ && waits_for_disk(now)) {
    campaign_at_ = now + patience() + turn() * local_.config.turn;
  }
  if (now >= campaign_at_ && !(stage_ && has_quorum())) {
    appointment_.reset();
    may_campaign(now) ? begin(first_stage_, now) : withdraw(now);
  }
  while (stage_ && has_quorum()) {
    if (stage_ == Stage::vote) {
      local_.log.set_mandate(mandate());
      Victory victory{std::move(supporters_), appointment_.has_value()};
      accept(local_.config.self, now);
      return victory;
    }
    begin(stage_ == Stage::probe ? Stage::pre_vote : Stage::vote, now);
  }
  return std::nullopt;
}

}  // namespace pledger::order
