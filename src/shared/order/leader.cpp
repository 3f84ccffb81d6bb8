#include "order/leader.h"

#include <algorithm>

#include "order/entry_proof.h"

namespace pledger::order {
namespace {

constexpr unsigned kMaxStuckDoublings = 5;
constexpr Duration kResignationsRemembered = std::chrono::minutes(10);

}  // namespace

Leader::Leader(Local& local, const Victory& victory, Instant now)
    : local_(local),
      first_index_(append(Bound{local.old_disks()}).index),
      succession_(local, victory.was_appointed, now),
      elected_at_(now),
      heartbeat_at_(now),
      paced_until_(now) {
  local_.current_at = local_.quorum_contact_at = now;
  // Starting from the end of its log saves a round trip when that is a little short.
  for (const auto& [id, supporter] : victory.supporters) {
    if (local_.log.matches(supporter.last)) peers_.try_emplace(id, supporter.last.index, now);
  }
  track_peers(now);
  const auto own = local_.recovery.rejoin_after(local_.log.newest_start(local_.config.self));
  PLEDGER_CHECK(local_.elected() == local_.start());
  for (const auto& [id, supporter] : victory.supporters) {
    if (peers_.contains(id)) meet(supporter.voter, id == local_.config.self ? own : std::nullopt);
  }
}

// A voter that has left is kept until it has been told so, or is silent.
void Leader::track_peers(Instant now) {
  const Index before_term = first_index_ - 1;
  peers_.try_emplace(local_.config.self, before_term, now);
  for (const NodeId id : local_.log.all_voters()) peers_.try_emplace(id, before_term, now);
  for (const NodeId id : local_.learners) peers_.try_emplace(id, before_term, now);
  std::erase_if(peers_, [&](const auto& one) {
    const auto& [id, peer] = one;
    const bool is_needed = id == local_.config.self || local_.log.membership().has(id) ||
                           std::ranges::binary_search(local_.learners, id);
    const bool is_told = std::min(peer.matched, peer.commit_sent) >= local_.log.membership_index();
    return !is_needed && (is_told || !peer.is_responsive(local_.config, now));
  });
}

void Leader::note_overdue(Instant now) {
  recent_ends_.emplace_back(now, local_.log.last().index);
  for (; now - recent_ends_.front().first >= local_.config.stuck_after; recent_ends_.pop_front()) {
    overdue_ = recent_ends_.front().second;
  }
}

// A node whose disk hangs still answers, so it must also have saved what it was sent.
bool Leader::is_dependable(NodeId id, Instant now) const {
  const auto found = peers_.find(id);
  if (found == peers_.end()) return false;
  return found->second.standing == Standing::trusted && !found->second.is_suspended &&
         found->second.is_responsive(local_.config, now) && found->second.matched >= overdue_;
}

// A voter that is farther than the nearest majority is always behind the commit.
bool Leader::keeps_up(NodeId id, Instant now) const {
  const auto lately = std::ranges::find_if(recent_ends_, [&](const auto& end) {
    return now - end.first <= local_.config.step_down_timeout;
  });
  return is_dependable(id, now) && peers_.at(id).matched >= lately->second;
}

// Until its own first entry commits, a rival's change that this leader lacks could still commit.
bool Leader::has_committed_membership() const {
  return local_.commit >= std::max(first_index_, local_.log.membership_index());
}

bool Leader::change_voters(const NodeIds& next, Instant now) {
  const Membership& present = local_.log.membership();
  if (present.is_joint() || !has_committed_membership() || has_left() || next == present.voters)
    return false;
  const auto is_ready = [&](NodeId id) { return is_dependable(id, now); };
  const bool joiners_are_ready =
      std::ranges::all_of(next, [&](NodeId id) { return present.has(id) || is_ready(id); });
  const Membership after{next};
  if (!joiners_are_ready || !JointQuorum(after, {}).margin(is_ready)) return false;
  if (!awaited_witnesses(next, local_.old_disks(), now).empty()) return false;
  append(Membership{present.voters, next});
  return true;
}

// A witness needs an entry of this term too, or it could prefer an old disk's uncommitted entry.
NodeIds Leader::awaited_witnesses(const NodeIds& next, NodeId old_disks, Instant now) const {
  const NodeIds& voters = local_.log.membership().voters;
  const Index needed = std::max(first_index_, local_.log.membership_index());
  NodeIds absent = voters;
  std::erase_if(absent, [&](NodeId id) {
    return !std::ranges::binary_search(next, id) ||
           std::ranges::binary_search(local_.dismissed, id) ||
           (is_dependable(id, now) && peers_.at(id).matched >= needed);
  });
  const size_t witnesses = voters.size() - absent.size();
  return witnesses < witnesses_needed(voters.size(), next.size(), old_disks) ? absent : NodeIds{};
}

Point Leader::append(Payload payload) {
  local_.log.append({local_.term(), std::move(payload)});
  return local_.log.last();
}

std::optional<Point> Leader::propose(Command command) {
  if (has_left()) return std::nullopt;
  if (local_.log.last().index - local_.commit >= local_.config.max_uncommitted) return std::nullopt;
  return append(std::move(command));
}

void Leader::set_old_disks(NodeId count) {
  if (count != local_.old_disks()) bound_index_ = append(Bound{count}).index;
}

void Leader::on_mandate_wanted(NodeId id) {
  const auto found = peers_.find(id);
  if (found != peers_.end()) found->second.lacks_mandate = found->second.has_notice = true;
}

void Leader::hurry(NodeId voter, Index index) {
  const auto found = peers_.find(voter);
  if (voter != local_.config.self && found != peers_.end()) found->second.awaited.push_back(index);
}

std::optional<Nonce> Leader::trusted_nonce(NodeId id, Instant now) const {
  return is_dependable(id, now) ? std::optional(peers_.at(id).nonce) : std::nullopt;
}

void Leader::meet(const Sender& sender, const std::optional<Rejoin>& rejoin) {
  const Log& log = local_.log;
  Progress& voter = peers_.at(sender.id);
  voter.nonce = sender.nonce;
  if (voter.standing == Standing::trusted) return;
  voter.standing = local_.standing_of(sender);
  if (rejoin && rejoin->start == Start{sender.id, sender.nonce} &&
      is_proven(local_.notary, log, log.last().index, *rejoin)) {
    append(*rejoin);
  }
  const Timeline<Nonce>& starts = log.starts_of(sender.id);
  if (starts.newest() == sender.nonce) voter.rejoin = std::min(voter.rejoin, starts.changed_at());
}

void Leader::on_ack(const Sender& from, const Ack& ack, Instant now) {
  if (ack.matched > local_.log.last().index || ack.serial >= next_serial_) return;
  if (!peers_.contains(from.id)) return;
  Progress& voter = peers_.at(from.id);
  if (voter.standing && voter.nonce != from.nonce) {
    if (ack.serial < voter.acked_serial) return;  // A straggler from the start before.
    voter = Progress(voter.sent, now);            // Its disk may have lost what it matched.
  }
  meet(from, ack.rejoin);
  voter.heard_at = now;
  voter.unix_time_ms = ack.unix_time_ms;
  voter.is_suspended = ack.is_suspended;
  voter.acknowledge(ack, local_.log, next_serial_);
  ask_read(voter, ack.read);
}

void Leader::ask_read(Progress& voter, ReadId read) {
  if (voter.reads.ask(read, next_serial_, sharing_.shared_through())) read_serial_ = next_serial_;
}

bool Leader::advance(Instant now) {
  Progress& own = self();
  own.standing = local_.recovery.standing();
  own.matched = local_.log.synced_index();
  own.heard_at = now;
  own.is_suspended = local_.is_suspended || local_.is_log_stuck(now);
  own.unix_time_ms = local_.unix_time_ms;
  own.acked_serial = next_serial_;
  if (local_.last_read > local_.confirmed_read.through) ask_read(own, local_.last_read);

  advance_commit();
  if (const Membership& joint = local_.log.membership();
      joint.is_joint() && has_committed_membership() &&
      awaited_witnesses(joint.next, local_.old_disks(), now).empty()) {
    append(Membership{joint.next});
  }
  confirm_reads();
  // Before counting contact again: after a pause, acknowledgements that waited would look fresh.
  if (now - *local_.quorum_contact_at >= local_.config.step_down_timeout) return false;
  if (now < heartbeat_at_) return true;
  track_peers(now);
  note_overdue(now);
  check_contact(now);
  local_.majority_time_ms = majority_time_ms(now);
  if (local_.config.holds_trials) succession_.advance(is_slow(now), peers_, now);
  if (heir_ && (heir_ == local_.config.self || !local_.log.membership().has(*heir_) ||
                !keeps_up(*heir_, now))) {
    heir_.reset();
  }
  return !hand_over(now) && !resign_if_stuck(now);
}

std::string_view Leader::why_it_ends(Instant now) const {
  if (now - *local_.quorum_contact_at >= local_.config.step_down_timeout)
    return "it has heard from no quorum";
  if (has_left()) return "it is no longer a voter";
  if (!successor(now)) return "its work on commits is stuck";
  if (local_.is_suspended) return "its store is closed";
  if (heir_) return "another is better placed";
  return succession_.successor() ? "another is far quicker; check its network, disk and CPU"
                                 : "its certificate has expired";
}

template <class SupportOf>
uint64_t Leader::highest_supported(SupportOf support_of) {
  return local_.quorum().highest_supported([&](NodeId id) {
    const Progress& voter = peers_.at(id);
    return voter.standing ? std::optional(support_of(voter)) : std::nullopt;
  });
}

void Leader::advance_commit() {
  if (local_.commit < local_.log.last().index) {
    const Index held = highest_supported([](const Progress& voter) {
      return Support{*voter.standing, voter.counts_from(), voter.matched};
    });
    if (held >= bound_index_) local_.commit = std::max(local_.commit, held);
  }
}

void Leader::confirm_reads() {
  // Until its first entry commits, a leader does not know how much its predecessors committed.
  if (confirmed_serial_ >= read_serial_ || local_.commit < bound_index_) return;
  confirmed_serial_ = highest_supported([](const Progress& voter) {
    const bool counts = voter.matched >= voter.counts_from();
    return Support{*voter.standing, 0, counts ? voter.acked_serial : 0};
  });
  for (auto& [id, voter] : peers_) {
    voter.has_notice |= voter.reads.confirm(confirmed_serial_, local_.commit);
  }
  local_.confirm(self().reads.confirmed());
}

// A clock does not depend on a disk, so a recovering voter's counts like any other. A voter that
// has gone silent does not count, or clocks that were wrong one after another could add up.
uint64_t Leader::majority_time_ms(Instant now) {
  return highest_supported([&](const Progress& voter) {
    const bool counts = voter.unix_time_ms != 0 && voter.is_responsive(local_.config, now);
    const uint64_t since_ms = (now - voter.heard_at) / std::chrono::milliseconds(1);
    return Support{Standing::trusted, 0, counts ? voter.unix_time_ms + since_ms : 0};
  });
}

void Leader::check_contact(Instant now) {
  const Instant contact_at(Duration(highest_supported([](const Progress& voter) {
    return Support{*voter.standing, 0, uint64_t(voter.heard_at.time_since_epoch().count())};
  })));
  local_.current_at = local_.quorum_contact_at = std::max(*local_.quorum_contact_at, contact_at);
  local_.may_fail = local_.quorum().margin([&](NodeId id) { return is_dependable(id, now); });
}

// Whether its disk, or a quorum's answer to its broadcasts, takes longer than a heartbeat, or its
// waits for a CPU take half of one. A voter that was just heard from is not asked to answer a
// heartbeat, so the one before the last is judged.
bool Leader::is_slow(Instant now) {
  const uint64_t answered = highest_supported(
      [](const Progress& voter) { return Support{*voter.standing, 0, voter.acked_serial}; });
  const Duration heartbeat = local_.config.heartbeat;
  return answered < answer_due_for_ || local_.log.sync_time(now) > heartbeat ||
         local_.cost_of_lag() > heartbeat / 2;
}

// Its patience doubles with each resignation, so that where every host is slow one still leads for
// long enough to get work done.
bool Leader::resign_if_stuck(Instant now) {
  if (!local_.is_host_stuck(now) || !fit_rival(now)) return false;
  unsigned& resignations = local_.stuck_resignations;
  if (now - local_.resigned_stuck_at >= kResignationsRemembered) resignations = 0;
  const Duration patience =
      local_.config.stuck_after * (1U << std::min(resignations, kMaxStuckDoublings));
  if (now - std::max(elected_at_, *local_.host_busy_since) < patience) return false;
  ++resignations;
  local_.resigned_stuck_at = now;
  return true;
}

std::optional<NodeId> Leader::fit_rival(Instant now) const {
  const NodeIds& voters = local_.log.all_voters();
  const auto fit = std::ranges::find_if(voters, [&](NodeId id) {
    return id != local_.config.self && peers_.at(id).is_fit(local_, now);
  });
  return fit == voters.end() ? std::nullopt : std::optional(*fit);
}

// The heir may shun the lead too, so it goes round the voters, and to another each time that it
// comes back. Where all shun it, each keeps it for longer and longer.
std::optional<NodeId> Leader::heir_of_shunned_lead(Instant now) const {
  const unsigned doublings = std::min(local_.leads_shunned, kMaxStuckDoublings);
  if (!local_.shuns_lead || now - elected_at_ < local_.config.stuck_after * (1U << doublings)) {
    return std::nullopt;
  }
  NodeIds fit = local_.log.all_voters();
  std::ranges::rotate(fit, std::ranges::upper_bound(fit, local_.config.self));
  std::erase_if(fit, [&](NodeId id) {
    return id == local_.config.self || !peers_.at(id).is_fit(local_, now);
  });
  return fit.empty() ? std::nullopt : std::optional(fit[local_.leads_shunned % fit.size()]);
}

std::optional<NodeId> Leader::successor(Instant now) const {
  if (has_left() || local_.is_suspended) return fit_rival(now);
  if (heir_) return heir_;
  const std::optional<NodeId> quicker = succession_.successor();
  return quicker ? quicker : heir_of_shunned_lead(now);
}

// The successor needs the whole log, or a voter that has more could refuse it.
bool Leader::hand_over(Instant now) {
  const std::optional<NodeId> successor = this->successor(now);
  if (!successor) return has_left();
  Progress& voter = peers_.at(*successor);
  Append last = next_append(voter, Occasion::broadcast, now);
  const bool is_whole = voter.sent == local_.log.last().index;
  if (is_whole) last.appointment = local_.notary.sign(AppointmentClaim{local_.term(), *successor});
  send(*successor, voter, std::move(last));
  if (is_whole && local_.shuns_lead) ++local_.leads_shunned;
  return is_whole;
}

void Leader::send(NodeId id, Progress& voter, Append append) {
  append.newest_start = local_.log.newest_start(id);
  Message& message = local_.send(id, voter.nonce, std::move(append));
  if (std::exchange(voter.lacks_mandate, false)) message.mandate = local_.mandate();
}

bool Leader::has_news(const Progress& voter, Instant now) const {
  if (!voter.is_responsive(local_.config, now)) return false;
  return voter.has_notice || voter.asked_serial < read_serial_ ||
         voter.commit_sent < std::min(local_.commit, voter.sent) ||
         voter.can_take_entries(local_.log, local_.config);
}

Instant Leader::broadcast(Instant now) {
  const Config& config = local_.config;
  const bool is_heartbeat = now >= heartbeat_at_;
  if (is_heartbeat) {
    heartbeat_at_ = now + config.heartbeat;
    answer_due_for_ = std::exchange(heartbeat_serial_, next_serial_);
  }
  const bool may_send = is_heartbeat || now >= paced_until_;

  const auto is_committed = [&](Index index) { return index <= local_.commit; };

  size_t sent = 0;
  bool has_more = false;
  for (auto& [id, voter] : peers_) {
    if (id == config.self) continue;
    const bool is_urgent = std::erase_if(voter.awaited, is_committed) > 0;
    if (is_heartbeat || ((may_send || is_urgent) && has_news(voter, now))) {
      const Occasion occasion = is_heartbeat ? Occasion::heartbeat
                                : may_send   ? Occasion::broadcast
                                             : Occasion::notice;
      send(id, voter, next_append(voter, occasion, now));
      ++sent;
    }
    has_more = has_more || has_news(voter, now);
  }
  // While the bound or the voters change, only the leader knows which quorum counts.
  if (local_.commit >= bound_index_ && has_committed_membership())
    sharing_.send_due(peers_, may_send && sent > 0);
  if (may_send || sent > 0) ++next_serial_;
  if (may_send) {
    // A heartbeat goes to everyone regardless, so a broadcast just before it would be paid twice.
    const Duration gap = sent * local_.pace_per_voter;
    paced_until_ = now + gap + gap / 2 > heartbeat_at_ ? heartbeat_at_ : now + gap;
  }
  return has_more ? next_broadcast() : heartbeat_at_;
}

Append Leader::next_append(Progress& voter, Occasion occasion, Instant now) {
  const Log& log = local_.log;
  voter.sent = std::max(voter.sent, log.base().index);
  Append message{.serial = next_serial_, .previous = log.point_at(voter.sent), .base = log.base()};
  if (voter.is_responsive(local_.config, now))
    message.entries = voter.take_entries(log, local_.config);
  voter.commit_sent = std::min(local_.commit, voter.sent);
  message.commit = log.point_at(voter.commit_sent);

  // Entries draw an acknowledgement once they are synced, which serves reads as well. A notice
  // reaches too few voters to confirm a read, so it asks for none.
  const Duration patience = local_.config.heartbeat / (message.entries.empty() ? 2 : 1);
  const bool is_quiet = occasion == Occasion::heartbeat && now - voter.heard_at >= patience;
  const bool read_waits =
      occasion != Occasion::notice && voter.asked_serial < read_serial_ && message.entries.empty();
  message.wants_ack = is_quiet || read_waits || voter.probing;
  if (message.wants_ack || !message.entries.empty()) voter.asked_serial = next_serial_;

  const Duration age = now - std::min(*local_.quorum_contact_at, voter.heard_at);
  const int64_t age_ms = voter.standing ? age / std::chrono::milliseconds(1) : INT64_MAX;
  message.contact_age_ms = std::min<int64_t>(age_ms, UINT32_MAX);
  message.may_fail = local_.may_fail;
  message.majority_time_ms = local_.majority_time_ms;
  message.read = voter.reads.confirmed();
  voter.has_notice = false;
  return message;
}

}  // namespace pledger::order
