#include "group/server/reach.h"

#include <spdlog/spdlog.h>

namespace pledger::group {
namespace {

constexpr Duration kPatience = std::chrono::milliseconds(700);  // For a handshake and a call.
constexpr Duration kBetweenRounds = 3 * kPatience;
constexpr Duration kPatienceOfWatch = std::chrono::seconds(3);
constexpr Duration kBetweenPings = std::chrono::seconds(10);
constexpr Duration kBetweenFailedPings = std::chrono::seconds(1);
constexpr Duration kBetweenReports = std::chrono::milliseconds(200);

}  // namespace

Reach::Reach(net::EventLoop& loop, const wallet::Endpoints& endpoints, NodeId self,
             std::function<void(NodeId, ReachMessage)> send, Task resign)
    : loop_(loop),
      transport_(
          wallet::open_https_transport(loop, std::make_shared<const wallet::Endpoints>(endpoints))),
      self_(self),
      send_(std::move(send)),
      resign_(std::move(resign)) {}

void Reach::start() {
  watch();
  report();
}

std::vector<NodeId> Reach::cut_off() const {
  std::vector<NodeId> members;
  for (NodeId member = 0; member < kMembers; ++member) {
    if (!reaches_[member]) members.push_back(member);
  }
  return members;
}

void Reach::watch() {
  transport_->ping(answering_server_, kPatienceOfWatch, [this](const wallet::Response& response) {
    if (response.status == wallet::Response::kOk) return on_watched(true);
    ping_all(kPatienceOfWatch, std::bind_front(&Reach::on_watched, this));
  });
}

void Reach::on_watched(bool is_reached) {
  reaches_[self_] = is_reached;
  loop_.after(is_reached ? kBetweenPings : kBetweenFailedPings, [this] { watch(); });
}

void Reach::report() {
  loop_.after(kBetweenReports, [this] { report(); });
  for (NodeId other = 0; other < kMembers; ++other) {
    if (other != self_) send_(other, ReachReport{reaches_[self_]});
  }
}

void Reach::on_ledger_late() {
  if (loop_.now() < next_round_at_) return;
  next_round_at_ = loop_.now() + kBetweenRounds;
  ping_all(kPatience, [this, round = ++round_](bool is_reached) {
    for (NodeId other = 0; other < kMembers && !is_reached; ++other) {
      if (other != self_) send_(other, ReachAsked{round});
    }
  });
}

void Reach::receive(NodeId from, const ReachMessage& message) {
  if (const auto* report = std::get_if<ReachReport>(&message)) {
    reaches_.at(from) = report->is_reached;
    return;
  }
  if (const auto* asked = std::get_if<ReachAsked>(&message)) {
    return ping_all(kPatience, [this, from, round = asked->round](bool is_reached) {
      if (is_reached) send_(from, ReachFound{round});
    });
  }
  if (std::get<ReachFound>(message).round != round_) return;
  spdlog::warn("this member cannot reach the ledger and member {} can, so it resigns", from);
  ++round_;
  resign_();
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

}  // namespace pledger::group
