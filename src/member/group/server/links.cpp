#include "group/server/links.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/overloaded.h"

namespace pledger::group {
namespace {

// Members link only at one version. Raise it with the version of the wallet's tables, since a
// leader of an earlier release would misread what a later one has saved.
constexpr uint32_t kVersion = 5;
constexpr size_t kQueuedBeforeParcels = 512 << 10;
constexpr size_t kQueuedBeforeSmallParcels = 24 << 20;
constexpr size_t kLeadersCellBytes = 8 << 10;  // Two hold all that a request writes, twice over.
constexpr size_t kFollowersCellBytes = 1 << 10;
// One far connection carries 10 MB/s at best, and takes seconds to get there after a takeover.
// These are more than the copies under way, so that a cell always finds an idle one.
constexpr uint8_t kConnectionsOfHost = 32;
constexpr Duration kBetweenEchoes = std::chrono::milliseconds(250);
constexpr size_t kEchoesKept = 20;
constexpr Duration kLongestRoundTrip = std::chrono::seconds(2);
constexpr Duration kBetweenLooks = std::chrono::seconds(1);

}  // namespace

Links::Links(net::EventLoop& loop, MemberFile file, Member member, std::string listen_host,
             Handlers handlers, LinkOptions options)
    : loop_(loop),
      file_(std::move(file)),
      member_(std::move(member)),
      listen_host_(std::move(listen_host)),
      handlers_(std::move(handlers)),
      options_(options) {
  for (NodeId to = 0; to < kMembers; ++to) {
    parcels_.emplace_back(loop_, [this, to](const Slice& slice) {
      return has_room_for(to, slice) && send_frame(to, slice);
    });
    const auto send_cell = [this, to](Bytes cell) {
      if (to != member_.self && can_reach(to))
        mesh_->send(to, net::share(encode(Frame(Cell{std::move(cell)}))), net::Lane::bulk);
    };
    if (!options_.are_padded) continue;
    padded_.emplace_back(loop_,
                         PaddedLink::Ports{send_cell, std::bind_front(&Links::on_frame, this, to),
                                           std::bind_front(handlers_.on_receiving, to),
                                           [this, to] {
                                             on_closed(to);
                                             greet(to);
                                           }},
                         kFollowersCellBytes);
  }
  loop_.after(kBetweenLooks, [this] { watch_file(); });
  loop_.after(kBetweenEchoes, [this] { measure(); });
}

// A small call or answer waits for no copy.
bool Links::has_room_for(NodeId to, const Slice& slice) const {
  if (!can_reach(to)) return false;
  const bool is_large = slice.bytes.size() > kSmallParcelBytes;
  if (is_large && !padded_.empty() && !padded_[to].has_room()) return false;
  const size_t queued =
      mesh_->queued_bytes(to) + (padded_.empty() ? 0 : padded_[to].waiting_bytes());
  return queued < (is_large ? kQueuedBeforeParcels : kQueuedBeforeSmallParcels);
}

void Links::set_leads(bool leads) {
  const bool led = std::exchange(leads_, leads);
  for (PaddedLink& link : padded_) {
    link.set_cell_bytes(leads ? kLeadersCellBytes : kFollowersCellBytes);
    if (led && !leads) link.drop_those_without_room();  // Its votes would wait for its old log.
  }
}

void Links::measure() {
  loop_.after(kBetweenEchoes, [this] { measure(); });
  for (NodeId peer = 0; peer < kMembers; ++peer) {
    if (peer != member_.self) send_frame(peer, Echo{loop_.now().time_since_epoch().count()});
  }
}

void Links::on_echo(NodeId from, const Echo& echo) {
  if (!echo.is_answer) return void(send_frame(from, Echo{echo.sent_us, true}));
  round_trips_[from].push_back(loop_.now() - Instant(Duration(echo.sent_us)));
  if (round_trips_[from].size() > kEchoesKept) round_trips_[from].pop_front();
}

// The least of a member's last few, so that neither a pause nor a queue passes for distance.
Duration Links::round_trip() const {
  Duration longest{};
  for (const std::deque<Duration>& samples : round_trips_) {
    if (!samples.empty()) longest = std::max(longest, std::ranges::min(samples));
  }
  return std::min(longest, kLongestRoundTrip);
}

Result<> Links::open() {
  // Nobody has to renew it, and a clock that is wrong at the start does not spoil it.
  const auto identity =
      net::issue(member_.authority, {.name = "wallet group", .has_authoritys_dates = true});
  PLEDGER_TRY(identity);
  net::MeshOptions options{
      .name = "wallet group",
      .self = member_.self,
      .listen = {listen_host_, member_.roster.seats[member_.self].peer(options_.ports).port},
      .identity = *identity,
      .version = kVersion,
      .digest = encode(member_.roster.group),
      .lanes_since_version = kVersion,
      .bulk_connections = options_.are_padded ? kConnectionsOfHost : uint8_t{1}};
  for (const Seat& seat : member_.roster.seats) {
    options.peers.push_back({seat.peer(options_.ports), seat.authority_pem});
  }
  return net::Mesh::open(loop_, std::move(options),
                         {.on_frame = std::bind_front(&Links::on_frame, this),
                          .on_connected = std::bind_front(&Links::on_connected, this),
                          .on_closed = std::bind_front(&Links::on_closed, this),
                          .on_receiving = handlers_.on_receiving})
      .map([this](std::unique_ptr<net::Mesh> mesh) { mesh_ = std::move(mesh); });
}

void Links::on_connected(NodeId peer) {
  if (!padded_.empty()) padded_[peer].reset();
  greet(peer);
}

// The roster goes first, so a peer has dropped a replaced member before it hears anything else.
void Links::greet(NodeId peer) {
  send_frame(peer, member_.roster);
  for (const service::Repair& restore : restores_) send_frame(peer, restore);
  if (is_vouched_for_) send_frame(peer, Vouch{});
  send_frame(peer, Echo{loop_.now().time_since_epoch().count()});
}

void Links::vouch() {
  if (std::exchange(is_vouched_for_, true)) return;
  for (NodeId peer = 0; peer < kMembers; ++peer) {
    if (peer != member_.self) send_frame(peer, Vouch{});
  }
}

void Links::spread(const service::Repair& restore) {
  if (std::ranges::count(restores_, restore.id, &service::Repair::id) > 0) return;
  restores_.emplace_back(restore).ends_approvals = false;  // That lapses with its command.
  for (NodeId peer = 0; peer < kMembers; ++peer) {
    if (peer != member_.self) send_frame(peer, restores_.back());
  }
}

bool Links::can_reach(NodeId member) const {
  return member == member_.self || (mesh_ && !is_outdated_ && mesh_->is_connected(member));
}

bool Links::send_frame(NodeId to, const Frame& frame) {
  if (!can_reach(to)) return false;
  const auto* message = std::get_if<Message>(&frame);
  // A leader keeps the wide lane for its log.
  if (message != nullptr && std::holds_alternative<CopyPart>(*message))
    return mesh_->send(to, net::share(encode(frame)),
                       leads_ ? net::Lane::background : net::Lane::bulk);
  if (padded_.empty()) return mesh_->send(to, net::share(encode(frame)));
  const bool is_of_log = message != nullptr && std::holds_alternative<order::Message>(*message);
  is_of_log ? padded_[to].send_when_room(encode(frame)) : padded_[to].send(encode(frame));
  return true;
}

void Links::send(NodeId to, Message message) { send_frame(to, std::move(message)); }

void Links::send(NodeId to, Parcel parcel) {
  if (to == member_.self) {
    loop_.post([this, to, parcel = std::move(parcel)]() mutable {
      handlers_.on_parcel(to, std::move(parcel));
    });
  } else if (can_reach(to)) {
    parcels_[to].send(std::move(parcel));
  }
}

void Links::on_frame(NodeId from, ByteView bytes) {
  if (is_outdated_) return;
  auto frame = decode<Frame>(bytes);
  if (!frame) return spdlog::warn("member {} sent a message that cannot be read", from);
  std::visit(Overloaded{[&](Message& message) { handlers_.on_message(from, std::move(message)); },
                        [&](Slice& slice) {
                          auto parcel = parcels_[from].receive(std::move(slice));
                          if (parcel) handlers_.on_parcel(from, std::move(*parcel));
                        },
                        [&](Roster& roster) { adopt(roster); },
                        [&](service::Repair& restore) { spread(restore); }, [&](Vouch) { vouch(); },
                        [&](Echo& echo) { on_echo(from, echo); },
                        [&](Cell& cell) {
                          if (!padded_.empty()) padded_[from].receive(cell.bytes);
                        },
                        [&](order::LinkReport& report) { handlers_.on_report(from, report); },
                        [&](ReachMessage& message) { handlers_.on_reach(from, message); }},
             *frame);
}

void Links::on_closed(NodeId peer) {
  parcels_[peer].reset();
  round_trips_[peer].clear();
  handlers_.on_closed(peer);
}

void Links::adopt(const Roster& roster) {
  if (!member_.roster.merge(roster)) return;
  spdlog::info("a member of the group has been replaced");
  if (!std::exchange(is_outdated_, true)) loop_.post([this] { reopen(); });
}

void Links::watch_file() {
  loop_.after(kBetweenLooks, [this] { watch_file(); });
  if (const auto saved = file_.load()) adopt(saved->roster);
  if (!mesh_) reopen();
}

void Links::reopen() {
  mesh_.reset();
  is_outdated_ = false;
  for (NodeId peer = 0; peer < kMembers; ++peer) {
    if (peer != member_.self) on_closed(peer);
  }
  // `group replace` may be writing the file again, so it is saved only for a peer's news.
  Result<Member> saved = file_.load();
  if (saved) member_.roster.merge(saved->roster);
  const bool is_saved = saved && !saved->roster.merge(member_.roster);
  const Result<> opened =
      (is_saved ? Result<>() : file_.save(member_)).and_then([this] { return open(); });
  if (!opened) spdlog::error("cannot link to the other members: {}", opened.error().message);
}

}  // namespace pledger::group
