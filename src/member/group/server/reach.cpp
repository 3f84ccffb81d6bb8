#include "group/server/reach.h"

#include <spdlog/spdlog.h>

#include "protocol/scan_reply.h"
#include "wallet/link/times.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLateCall = 400ms;
constexpr Duration kLateSeal = 2s;
constexpr Duration kLateReply = wallet::kTimeout + wallet::kStall;  // A copy has timed out by then.
constexpr Duration kPatience = 700ms;                               // For a handshake and a call.
constexpr Duration kBetweenRounds = 3 * kPatience;
constexpr Duration kPatienceForSeals = 5s;
// When an outage ends for all, another member may notice a little before the leader does.
constexpr Duration kLastChance = kPatience + wallet::kStall;
constexpr Duration kPatienceOfWatch = 3s;
constexpr Duration kBetweenPings = 10s;
constexpr Duration kBetweenFailedPings = 1s;
constexpr Duration kBetweenReports = 200ms;
constexpr Duration kBreakInReports = 2s;
constexpr Duration kBeforeReturningHome = 1min;
// Only a leader sends records, so a member cannot find out whether those would now arrive.
constexpr Duration kUnfitAfterSilence = 1min;

std::string_view describe(Trouble trouble) {
  if (trouble == Trouble::feed_behind) return "read the feed";
  return trouble == Trouble::no_relay ? "reach the ledger" : "get its transactions to the ledger";
}

std::vector<NodeId> members_without(const std::array<bool, kMembers>& sign) {
  std::vector<NodeId> members;
  for (NodeId member = 0; member < kMembers; ++member) {
    if (!sign[member]) members.push_back(member);
  }
  return members;
}

uint32_t seals_in(const protocol::FeedRange& range, ByteView reply) {
  if (range.part == ledger::Part::detail) {
    const auto files = protocol::split_feed_files(reply);
    return files ? files->size() : 0;
  }
  const auto scans = protocol::read_scan_reply(range, reply);
  return scans ? scans->last.number + 1 - range.first : 0;
}

}  // namespace

Reach::Reach(Loop& loop, std::unique_ptr<wallet::Transport> transport, NodeId self,
             std::function<void(NodeId, ReachMessage)> send, Task resign, Callback<bool> set_unfit)
    : loop_(loop),
      transport_(std::move(transport)),
      self_(self),
      send_(std::move(send)),
      resign_(std::move(resign)),
      set_unfit_(std::move(set_unfit)) {}

void Reach::start() {
  watch();
  report();
}

std::vector<NodeId> Reach::cut_off() const { return members_without(reaches_); }

std::vector<NodeId> Reach::unable_to_open() const { return members_without(can_open_); }

std::vector<NodeId> Reach::fetching() const { return members_without(has_all_stores_); }

size_t Reach::able() const {
  size_t count = 0;
  for (NodeId member = 0; member < kMembers; ++member)
    count += reaches_[member] && can_open_[member] && has_all_stores_[member] ? 1 : 0;
  return count;
}

std::optional<NodeId> Reach::home_to_return_to() const {
  for (const auto& [member, span] : able_homes_) {
    if (!is_home_ && span.until - span.from >= kBeforeReturningHome &&
        loop_.now() - span.until <= kBreakInReports) {
      return member;
    }
  }
  return std::nullopt;
}

void Reach::watch() {
  transport_->ping(answering_server_, kPatienceOfWatch, [this](const wallet::Response& response) {
    if (response.status == wallet::Response::kOk) return on_watched(true);
    ping_all(kPatienceOfWatch, std::bind_front(&Reach::on_watched, this));
  });
}

void Reach::on_watched(bool is_reached) {
  reaches_[self_] = is_reached && !failed_;
  loop_.after(is_reached ? kBetweenPings : kBetweenFailedPings, [this] { watch(); });
}

void Reach::report() {
  loop_.after(kBetweenReports, [this] { report(); });
  for (NodeId other = 0; other < kMembers; ++other) {
    if (other == self_) continue;
    send_(other, ReachReport{reaches_[self_], can_open_[self_], is_home_, !has_all_stores_[self_]});
  }
}

void Reach::on_new_leader() {
  able_homes_.clear();  // So a home that cannot keep the lead costs a takeover a minute at most.
  ++asked_.round;
  waits_ = {};
  verdict_.reset();
}

std::optional<ReachAsked> Reach::stall() const {
  if (waits_.silence_on_records > kLateReply)
    return ReachAsked{.trouble = Trouble::records_unheard};
  if (!waits_.backlog || loop_.now() - waits_.backlog->since <= kLateSeal) return std::nullopt;
  const protocol::FeedRange& seals = waits_.backlog->seals;
  return ReachAsked{.trouble = Trouble::feed_behind,
                    .first_seal = seals.first,
                    .seals = seals.count,
                    .wants_details = seals.part == ledger::Part::detail,
                    .wants_summary = seals.is_summary};
}

void Reach::on_waits(const LedgerWaits& waits) {
  waits_ = waits;
  if (verdict_ || loop_.now() < next_round_at_ || (waits.longest_call <= kLateCall && !stall()))
    return;
  next_round_at_ = loop_.now() + kBetweenRounds;
  ping_all(kPatience, [this, round = asked_.round](bool is_reached) {
    if (round != asked_.round) return;
    if (const auto trouble = is_reached ? stall() : ReachAsked{}) ask(*trouble);
  });
}

void Reach::ask(ReachAsked asked) {
  asked.round = asked_.round + 1;
  asked_ = asked;
  if (asked.trouble == Trouble::feed_behind) next_round_at_ = loop_.now() + kPatienceForSeals;
  for (NodeId other = 0; other < kMembers; ++other) {
    if (other != self_) send_(other, asked);
  }
}

void Reach::receive(NodeId from, const ReachMessage& message) {
  if (const auto* report = std::get_if<ReachReport>(&message)) {
    reaches_.at(from) = report->is_reached;
    can_open_.at(from) = report->can_open;
    has_all_stores_.at(from) = !report->is_fetching;
    const Instant now = loop_.now();
    Span& span = able_homes_.try_emplace(from, now, now).first->second;
    span = {now - span.until > kBreakInReports ? now : span.from, now};
    if (!report->is_home || !report->is_reached || !report->can_open || report->is_fetching)
      able_homes_.erase(from);
  } else if (const auto* asked = std::get_if<ReachAsked>(&message)) {
    answer(from, *asked);
  } else {
    on_found(from, std::get<ReachFound>(message));
  }
}

void Reach::answer(NodeId from, const ReachAsked& asked) {
  if (asked.trouble == Trouble::feed_behind) {
    const Instant began = loop_.now();
    return fetch(asked, kPatienceForSeals, [this, from, began, round = asked.round](auto seals) {
      if (seals.value_or(0) == 0) return;
      if (failed_ && failed_->trouble == Trouble::feed_behind) set_failed(std::nullopt);
      if (!failed_)
        send_(from, ReachFound{round, *seals, static_cast<uint32_t>((loop_.now() - began) / 1ms)});
    });
  }
  // A ping proves too little of a member that has failed at more.
  if (failed_ && asked.trouble != Trouble::no_relay) return;
  ping_all(kPatience, [this, from, round = asked.round](bool is_reached) {
    if (is_reached) send_(from, ReachFound{round});
  });
}

void Reach::on_found(NodeId from, const ReachFound& found) {
  if (found.round != asked_.round || verdict_) return;
  if (asked_.trouble == Trouble::no_relay) return make_way(from);
  // By then the leader has had over twice as long for the same seals.
  const Duration chance = kLastChance + found.took_ms * 1ms;
  verdict_ = loop_.start_timer(chance, [this, from, chance, end = asked_.first_seal + found.seals] {
    verdict_.reset();
    const std::optional<ReachAsked> still = stall();
    if (!still || still->trouble != asked_.trouble) return;
    if (asked_.trouble == Trouble::feed_behind && still->first_seal >= end) return;
    failed_within_ = chance;
    set_failed(asked_);
    make_way(from);
  });
}

void Reach::make_way(NodeId to) {
  spdlog::warn("this member cannot {} and member {} may, so it resigns", describe(asked_.trouble),
               to);
  on_new_leader();
  resign_();
}

void Reach::set_failed(std::optional<ReachAsked> failed) {
  failed_ = failed;
  set_unfit_(failed.has_value());
  reaches_[self_] = !failed;
  next_try_.reset();
  if (failed)
    try_again_after(failed->trouble == Trouble::feed_behind ? kBetweenPings : kUnfitAfterSilence);
}

void Reach::try_again_after(Duration delay) {
  next_try_ = loop_.start_timer(delay, [this] {
    if (failed_->trouble != Trouble::feed_behind) return set_failed(std::nullopt);
    fetch(*failed_, failed_within_, [this, round = failed_->round](std::optional<uint32_t> seals) {
      if (!failed_ || failed_->round != round) return;
      seals ? set_failed(std::nullopt) : try_again_after(kBetweenPings);
    });
  });
}

void Reach::ping_all(Duration patience, Callback<bool> done) {
  struct Pings {
    uint32_t left;
    Callback<bool> done;
  };
  const auto pings = std::make_shared<Pings>(Pings{transport_->sources(), std::move(done)});
  for (uint32_t server = 0; server < transport_->sources(); ++server) {
    transport_->ping(server, patience, [this, server, pings](const wallet::Response& response) {
      const bool is_reached = response.status == wallet::Response::kOk;
      if (is_reached && pings->done) answering_server_ = server;
      if ((--pings->left == 0 || is_reached) && pings->done)
        std::exchange(pings->done, nullptr)(is_reached);
    });
  }
}

// `done` gets the number of seals that came, which is 0 if the relay has none of them, and nothing
// if no reply came in time. Calls and the feed may have relays of their own, so all take turns.
void Reach::fetch(const ReachAsked& asked, Duration patience,
                  Callback<std::optional<uint32_t>> done) {
  const protocol::FeedRange range{
      .first = asked.first_seal,
      .count = asked.seals,
      .part = asked.wants_details ? ledger::Part::detail : ledger::Part::scan,
      .with_certificate = !asked.wants_details,
      .is_summary = asked.wants_summary};
  transport_->get(
      answering_server_, range, patience, std::make_shared<net::RequestControl>(),
      [this, range, done = std::move(done)](const wallet::Response& response) mutable {
        if (response.status == wallet::Response::kOk) return done(seals_in(range, response.body));
        answering_server_ = (answering_server_ + 1) % transport_->sources();
        done(response.status == wallet::Response::kNotYet ? std::optional(0U) : std::nullopt);
      });
}

}  // namespace pledger::group
