#include "order/following.h"

#include <algorithm>
#include <utility>

#include "order/entry_proof.h"

namespace pledger::order {
namespace {

constexpr Duration kFullLinkCounts = std::chrono::seconds(2);

}  // namespace

Point Following::received() const {
  if (pending_.empty()) return local_.log.point_at(*verified_);
  return {*verified_ + pending_.size(), pending_.back().term};
}

// Whether `point` is among the entries that came from this leader.
bool Following::has(Point point) const {
  if (!verified_ || point.index > received().index) return false;
  if (point.index > *verified_) return pending_[point.index - *verified_ - 1].term == point.term;
  return point.index < local_.log.base().index || local_.log.matches(point);
}

bool Following::holds_bodies_of(const Entry& entry) const {
  const auto* command = std::get_if<Command>(&entry.payload);
  return command == nullptr || holds_bodies_(command->bytes);
}

std::vector<Bytes> Following::missing(size_t limit) const {
  std::vector<Bytes> commands;
  for (const Entry& entry : pending_) {
    if (commands.size() == limit) break;
    if (!holds_bodies_of(entry)) commands.push_back(std::get<Command>(entry.payload).bytes);
  }
  return commands;
}

void Following::log_replaced() {
  verified_.reset();
  pending_.clear();
}

void Following::on_append(Append append, bool is_for_this_start, Instant now) {
  const Log& log = local_.log;
  if (verified_ < log.base().index) log_replaced();
  const bool fits = accept(append.previous, std::move(append.entries));
  if (has(append.commit)) leader_commit_ = std::max(leader_commit_, append.commit.index);
  if (is_for_this_start && !differs_) local_.confirm(append.read);
  if (append.appointment) appointment_ = append.appointment;
  may_admit_ |= std::exchange(lacks_proof_, false);
  owes_ack_ |= append.wants_ack || !fits;
  if (append.serial < ack_.serial) return;

  ack_.serial = append.serial;
  const std::optional<Rejoin> rejoin = local_.recovery.rejoin_after(append.newest_start);
  owes_ack_ |= std::exchange(ack_.rejoin, rejoin) != rejoin && rejoin;
  ack_.resume.reset();
  if (!fits) ack_.resume = pending_.empty() ? log.latest_within(append.previous) : received();
  if (append.base.index > log.base().index && !log.matches(append.base)) {
    seals_wanted_ = append.base;
  }
  note_contact(append, now);
  local_.majority_time_ms = append.majority_time_ms;
  local_.may_fail = append.may_fail;
}

void Following::note_contact(const Append& append, Instant now) {
  const Instant at = now - std::chrono::milliseconds(append.contact_age_ms);
  local_.quorum_contact_at = std::max(local_.quorum_contact_at, std::optional(at));
  contacts_.push_back({at, append.commit.index});
  while (!contacts_.empty() && now - contacts_.front().at >= local_.config.quorum_timeout) {
    contacts_.pop_front();
  }
}

void Following::on_pong(const Sender& from, const Pong& pong, Instant now) {
  if (!probe_) return;
  probe_->on_pong(from, pong, now);
  const std::optional<Duration> result = probe_->result();
  if (!result) return;
  // A leader whose link is merely full would lose the trial, and its successor would fill its own.
  if (now < reassured_at_ + kFullLinkCounts) return probe_.reset();
  const auto microseconds = std::min<int64_t>(*result / std::chrono::microseconds(1), UINT32_MAX);
  local_.send(leader_.id, leader_.nonce, Score{pong.trial, static_cast<uint32_t>(microseconds)});
  probe_.reset();
}

std::optional<Signature> Following::take_appointment() {
  return pending_.empty() ? std::exchange(appointment_, std::nullopt) : std::nullopt;
}

bool Following::accept(Point previous, std::vector<Entry> entries) {
  if (!has(previous)) {
    if (!local_.log.matches(previous)) {
      const Point base = local_.log.base();
      differs_ |=
          previous.index < base.index ? previous.term > base.term : previous.index <= local_.commit;
      return false;
    }
    pending_.clear();
    verified_ = previous.index;
  }
  // The leader's window restarts after a loss, so it does not bound this queue by itself.
  const size_t limit = 2 * local_.config.max_in_flight;
  may_admit_ |= pending_.empty();
  const size_t known = received().index - previous.index;
  for (size_t at = known; at < entries.size() && pending_.size() < limit; ++at) {
    // The log is searched on the understanding that its terms never fall.
    if (entries[at].term < received().term || entries[at].term > local_.term()) break;
    pending_.push_back(std::move(entries[at]));
  }
  return true;
}

bool Following::admit(Entry& entry) {
  Log& log = local_.log;
  const Index index = *verified_ + 1;
  if (log.matches({index, entry.term})) return true;
  differs_ |= index <= local_.commit;
  if (differs_ || !holds_bodies_of(entry)) return false;
  if (!is_proven(local_.notary, log, index - 1, entry.payload)) {
    // If others have taken it, a lying leader has left this node with other entries before it.
    if (index <= leader_commit_) seals_wanted_ = {index, entry.term};
    lacks_proof_ = true;
    return false;
  }
  if (index <= log.last().index) log.truncate_from(index);
  log.append(std::move(entry));
  return true;
}

void Following::advance() {
  verified_ < local_.log.base().index ? log_replaced() : admit_pending();
  for (; !contacts_.empty() && contacts_.front().commit <= local_.commit; contacts_.pop_front()) {
    local_.current_at = std::max(local_.current_at, std::optional(contacts_.front().at));
  }
}

void Following::admit_pending() {
  if (std::exchange(may_admit_, false)) {
    for (; !pending_.empty() && admit(pending_.front()); pending_.pop_front()) ++*verified_;
  }
  const Index known = std::max(leader_commit_, early_commit_.committed(matched()));
  local_.commit = std::max(local_.commit, std::min(known, *verified_));
}

// Were the term lost in a crash, an earlier leader could overwrite what is acknowledged here.
Index Following::matched() const {
  if (!local_.log.hard_state_synced()) return 0;
  return std::min(verified_.value_or(0), local_.log.synced_index());
}

void Following::tell_listeners() {
  const auto due = std::ranges::subrange(listeners_.begin(), listeners_.upper_bound(matched()));
  std::set<NodeId> told;
  for (const auto& [index, id] : due) {
    if (told.insert(id).second) local_.send(id, 0, Held{leader_.nonce, matched()});
  }
  listeners_.erase(due.begin(), due.end());
}

void Following::acknowledge(Instant now) {
  if (!local_.log.hard_state_synced()) return;
  tell_listeners();
  const Index matched = this->matched();
  const ReadId confirmed = local_.confirmed_read.through;
  const ReadId read = local_.last_read > confirmed ? local_.last_read : 0;
  // While one read is out, or a sync is under way, reads ride on acknowledgements that are sent
  // anyway.
  const bool read_is_due = read != 0 && ack_.read <= confirmed && matched == verified_.value_or(0);
  const Standing standing = local_.recovery.standing();
  if (!owes_ack_ && matched <= ack_.matched && !read_is_due && standing == standing_sent_) return;

  ack_.matched = std::max(ack_.matched, matched);
  ack_.read = read;
  ack_.is_suspended = local_.is_suspended || local_.is_host_stuck(now) || local_.is_log_stuck(now);
  ack_.unix_time_ms = local_.unix_time_ms;
  owes_ack_ = false;
  standing_sent_ = standing;
  local_.send(leader_.id, leader_.nonce, ack_);
}

std::optional<Point> Following::take_seals_wanted() {
  return std::exchange(seals_wanted_, std::nullopt);
}

}  // namespace pledger::order
