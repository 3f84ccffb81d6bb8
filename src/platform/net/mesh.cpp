#include "net/mesh.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/check.h"
#include "net/detail/mesh_link.h"

namespace pledger::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstRedial = 20ms;
constexpr Duration kSlowestRedial = 250ms;
constexpr Duration kRedialAfterRefusal = 1s;  // Each such attempt costs both ends a handshake.
constexpr Duration kLastWords = 500ms;
constexpr size_t kSpareStrangers = 64;
// The urgent lane shows that a peer is alive, so the others need far fewer packets to stay open.
constexpr uint64_t kTicksForSideLanes = 20;
constexpr uint64_t kTicksForProbes = 4;
// A handshake takes a millisecond of the loop, and a start may need hundreds.
constexpr Duration kSideDialGap = 20ms;

using Link = std::shared_ptr<MeshLink>;
using Roots = std::map<Fingerprint, PeerId>;

Result<> add_root(const std::vector<MeshPeer>& peers, PeerId peer, Roots& roots) {
  if (peers[peer].authority_pem.empty()) return {};
  const auto root = parse_certificates(peers[peer].authority_pem);
  PLEDGER_TRY(root);
  if (roots.emplace(fingerprint_of(root->front().get()), peer).second) return {};
  return fail("shared_authority", fmt::format("peer {} has another's authority", peer));
}

Result<Tls> tls_of(const MeshOptions& options, const Roots& roots, const MeshHandlers& handlers) {
  TlsOptions trust{.identity = options.identity,
                   .needs_self_signed_roots = true,
                   .admits_strangers = handlers.on_introduction != nullptr};
  for (const auto& [root, peer] : roots)
    trust.roots_pem.push_back(options.peers[peer].authority_pem);
  return Tls::make(trust);
}

class TlsMesh final : public Mesh, MeshLink::Owner {
 public:
  TlsMesh(EventLoop& loop, MeshOptions options, MeshHandlers handlers, Tls tls, Roots roots)
      : loop_(loop),
        options_(std::move(options)),
        handlers_(std::move(handlers)),
        tls_(std::move(tls)),
        roots_(std::move(roots)),
        peers_(options_.peers.size()) {}

  ~TlsMesh() override {
    loop_.call([this] {
      lifetime_.reset();
      listener_.reset();
      for (const Link& link : all_links()) link->close();
      peers_.clear();
      strangers_.clear();
    });
  }

  Result<> start() {
    auto listener = Listener::open(loop_, options_.listen,
                                   [this](Descriptor socket) { accept(std::move(socket)); });
    PLEDGER_TRY(listener);
    listener_.emplace(std::move(*listener));
    for (PeerId peer = 0; peer < options_.self; ++peer) dial(peer);
    tick();
    return {};
  }

  bool send(PeerId to, SharedBytes frame, Lane lane) override {
    PLEDGER_CHECK(!frame->empty());
    if (!is_connected(to) || frame->size() > options_.max_frame_bytes) return false;
    MeshLink& link = peers_[to].link_for(lane, frame->size());
    // Other lanes take no room from urgent frames.
    const size_t queued = lane == Lane::urgent ? link.queued_bytes() : queued_bytes(to);
    if (queued > 0 && queued + frame->size() > options_.max_queue_bytes) return false;
    link.send_frame(std::move(frame));
    return true;
  }

  bool is_connected(PeerId peer) const override {
    return peer < peers_.size() && is_open(peers_[peer].link);
  }

  size_t connections_of(PeerId peer, Lane lane) const override {
    return is_connected(peer) ? std::ranges::count_if(peers_[peer].links_of(lane), is_open) : 0;
  }

  size_t queued_bytes(PeerId peer) const override {
    if (!is_connected(peer)) return 0;
    size_t bytes = peers_[peer].link->queued_bytes();
    for (const Link& side : peers_[peer].sides) bytes += side ? side->queued_bytes() : 0;
    return bytes;
  }

  uint32_t version_for(PeerId peer) const override {
    return is_connected(peer) ? peers_[peer].link->version() : 0;
  }

  void set_peers(std::vector<MeshPeer> peers, Bytes introduction) override {
    peers.resize(std::max(peers.size(), peers_.size()));  // Links and timers still name the rest.
    options_.introduction = std::move(introduction);
    if (peers == options_.peers) return;
    for (const Link& link : all_links()) {
      if (!link->peer()) continue;
      const std::string& root = peers[*link->peer()].authority_pem;
      if (!root.empty() && root != options_.peers[*link->peer()].authority_pem) disown(link);
    }
    options_.peers = std::move(peers);
    peers_.resize(options_.peers.size());
    roots_.clear();
    for (PeerId peer = 0; peer < peers_.size(); ++peer) {
      const Result<> added = add_root(options_.peers, peer, roots_);
      if (!added)
        spdlog::warn("{}: peer {} is left out: {}", options_.name, peer, added.error().message);
    }
    tls_ = tls_of(options_, roots_, handlers_).value();
    loop_.after(kLastWords, lifetime_->guard([this] { drop_those_gone(); }));
    for (PeerId peer = 0; peer < options_.self; ++peer) dial(peer);
  }

 private:
  struct Peer {
    Link link;
    std::vector<Link> sides;  // By slot, for the other lanes. They end with `link`.
    bool is_far = false;
    Duration redial = kFirstRedial;
    std::string complaint;  // The last one logged, so that retries do not fill the log.

    Link& side(MeshLink::Slot slot) {
      if (sides.size() <= slot) sides.resize(slot + 1);
      return sides[slot];
    }

    std::span<const Link> links_of(Lane lane) const {
      if (lane == Lane::urgent) return {&link, 1};
      const size_t first = lane == Lane::bulk ? MeshLink::kFirstBulk : MeshLink::kBackground;
      if (sides.size() <= first) return {};
      return std::span(sides).subspan(first, lane == Lane::bulk ? sides.size() - first : 1);
    }

    // The first that has room, so that a steady load keeps few windows open, and those wide.
    // On a full link another window would carry no more, and only push the votes out.
    MeshLink& link_for(Lane lane, size_t frame_bytes) const {
      const std::span<const Link> choices = links_of(lane);
      if (choices.size() == 1 && is_open(choices.front())) return *choices.front();
      MeshLink* best = link.get();
      int64_t most_room = INT64_MIN;
      for (const Link& one : choices) {
        if (most_room >= 0) break;
        const int64_t room = is_open(one) ? one->room_after(frame_bytes) : INT64_MIN;
        if (is_open(one) && one->is_link_full()) return *one;
        if (room > most_room) std::tie(best, most_room) = std::pair(one.get(), room);
      }
      return *best;
    }
  };

  static bool is_open(const Link& link) { return link && link->is_open(); }

  Link make_link() {
    return std::make_shared<MeshLink>(loop_, tls_, options_, static_cast<Owner&>(*this));
  }

  bool is_gone(PeerId peer) const { return options_.peers[peer].authority_pem.empty(); }

  // Nothing more may come from it under its old id, but no handler may run before the next task.
  void disown(const Link& link) {
    if (link->is_closed()) return;
    link->close();
    loop_.post(lifetime_->guard([this, link] {
      if (std::ranges::count(all_links(), link) > 0)
        on_lost(*link, {"closed", "its id is another peer's now"});
    }));
  }

  void drop_those_gone() {
    for (PeerId peer = 0; peer < peers_.size(); ++peer) {
      if (is_gone(peer) && peers_[peer].link)
        peers_[peer].link->abort({"closed", "it is no longer a peer"});
    }
  }

  void dial(PeerId peer) {
    if (peers_[peer].link || is_gone(peer)) return;
    peers_[peer].link = make_link();
    peers_[peer].link->dial(peer, MeshLink::kUrgent);
  }

  bool may_dial_side_lanes(PeerId id) const {
    return id < options_.self && is_connected(id) && !is_gone(id) &&
           peers_[id].link->version() >= options_.lanes_since_version.value_or(UINT32_MAX);
  }

  bool wants_side_lanes(PeerId id) const { return may_dial_side_lanes(id) && peers_[id].is_far; }

  // A route may become long after its connection was made. That connection's own times cannot tell
  // this from a queue, so a new one is timed, and closed with nothing sent.
  void probe_if_it_seems_far(PeerId id) {
    if (!may_dial_side_lanes(id) || peers_[id].is_far ||
        peers_[id].link->socket().usual_round_trip() < options_.lanes_from_round_trip) {
      return;
    }
    const auto probe = std::make_shared<Socket>(loop_);
    probe->connect(options_.peers[id].address, lifetime_->guard([this, id, probe](Result<> made) {
      const Duration round_trip = probe->least_round_trip();  // Huge if its first packet was lost.
      probe->close();
      if (!made || round_trip < options_.lanes_from_round_trip || round_trip > 1min) return;
      peers_[id].is_far = true;
      dial_side_lanes();
    }));
    loop_.after(options_.silence_limit, [unanswered = std::weak_ptr(probe)] {
      if (const auto open = unanswered.lock()) open->close();
    });
  }

  // Each peer gets its first ones before any gets its last.
  void dial_side_lanes() {
    const MeshLink::Slot slots =
        std::min<size_t>(MeshLink::kFirstBulk + options_.bulk_connections, MeshLink::kMostSlots);
    std::vector<PeerId> far;
    for (PeerId id = 0; id < options_.self; ++id) {
      if (wants_side_lanes(id)) far.push_back(id);
    }
    side_dials_.clear();
    for (MeshLink::Slot slot = MeshLink::kBackground; slot < slots; ++slot) {
      for (const PeerId id : far) {
        if (!peers_[id].side(slot)) side_dials_.emplace_back(id, slot);
      }
    }
    if (!is_dialling_sides_) dial_next_side_lane();
  }

  void dial_next_side_lane() {
    is_dialling_sides_ = !side_dials_.empty();
    if (!is_dialling_sides_) return;
    const auto [id, slot] = side_dials_.front();
    side_dials_.pop_front();
    if (wants_side_lanes(id)) (peers_[id].side(slot) = make_link())->dial(id, slot);
    loop_.after(kSideDialGap, lifetime_->guard([this] { dial_next_side_lane(); }));
  }

  static void end_side_lane(Link& side) {
    if (side) std::exchange(side, nullptr)->close();
  }

  // The oldest stranger makes way, so idle connections cannot keep a real peer out.
  void accept(Descriptor socket) {
    if (strangers_.size() >= 2 * peers_.size() + kSpareStrangers) {
      strangers_.front()->close();
      strangers_.pop_front();
    }
    strangers_.emplace_back(make_link())->accept(std::move(socket));
  }

  std::vector<Link> all_links() const {
    std::vector<Link> links(strangers_.begin(), strangers_.end());
    for (const Peer& peer : peers_) {
      if (peer.link) links.push_back(peer.link);
      std::ranges::copy_if(peer.sides, std::back_inserter(links), &Link::get);
    }
    return links;
  }

  void tick() {
    loop_.after(options_.silence_limit / MeshLink::kTicksOfSilence,
                lifetime_->guard([this] { tick(); }));
    const bool is_for_all = ++ticks_ % kTicksForSideLanes == 0;
    for (const Link& link : all_links()) {
      if (!link->is_closed() && (is_for_all || link->slot() == MeshLink::kUrgent)) link->tick();
    }
    if (is_for_all) dial_side_lanes();
    for (PeerId id = ticks_ % kTicksForProbes; id < options_.self; id += kTicksForProbes)
      probe_if_it_seems_far(id);
  }

  std::optional<PeerId> peer_with_root(const Fingerprint& root) const override {
    const auto found = roots_.find(root);
    return found == roots_.end() ? std::nullopt : std::optional(found->second);
  }

  void on_greeted(MeshLink& link) override {
    const PeerId id = *link.peer();
    Peer& peer = peers_[id];
    if (link.slot() != MeshLink::kUrgent) return take_side_lane(link);
    if (Link stranger = take_stranger(link)) {
      if (peer.link) peer.link->abort({"closed", "it has connected anew"});
      peer.link = std::move(stranger);
    }
    peer.redial = kFirstRedial;
    peer.complaint.clear();
    spdlog::debug("{}: connected to peer {}", options_.name, id);
    peer.is_far = link.socket().least_round_trip() >= options_.lanes_from_round_trip;
    if (wants_side_lanes(id)) dial_side_lanes();
    if (handlers_.on_connected) handlers_.on_connected(id);
  }

  // Its frames are read in the version that the urgent lane agreed.
  void take_side_lane(MeshLink& link) {
    const PeerId id = *link.peer();
    Link& side = peers_[id].side(link.slot());
    if (Link stranger = take_stranger(link)) {
      end_side_lane(side);
      side = std::move(stranger);
    }
    if (version_for(id) != link.version()) end_side_lane(side);
  }

  void on_frame(PeerId from, ByteView frame) override {
    if (handlers_.on_frame) handlers_.on_frame(from, frame);
  }

  void on_receiving(PeerId from) override {
    if (handlers_.on_receiving) handlers_.on_receiving(from);
  }

  void on_introduction(ByteView introduction) override {
    if (handlers_.on_introduction) handlers_.on_introduction(introduction);
  }

  void on_lost(MeshLink& link, const Error& reason) override {
    const bool refused = reason.code != "closed" && reason.code != "silent";
    if (take_stranger(link)) {
      if (refused && std::exchange(strangers_complaint_, reason.message) != reason.message) {
        spdlog::warn("{}: refused a connection: {}", options_.name, reason.message);
      }
      return;
    }
    const PeerId id = *link.peer();
    Peer& peer = peers_[id];
    if (link.slot() != MeshLink::kUrgent) return end_side_lane(peer.side(link.slot()));
    peer.link.reset();
    std::ranges::for_each(peer.sides, end_side_lane);
    if (std::exchange(peer.complaint, reason.message) != reason.message) {
      const auto level = refused             ? spdlog::level::warn
                         : link.is_greeted() ? spdlog::level::info
                                             : spdlog::level::debug;
      spdlog::log(level, "{}: no connection to peer {} at {}: {}", options_.name, id,
                  to_string(options_.peers[id].address), reason.message);
    }
    if (id < options_.self) {
      loop_.after(refused ? kRedialAfterRefusal : peer.redial,
                  lifetime_->guard([this, id] { dial(id); }));
      peer.redial = std::min(2 * peer.redial, kSlowestRedial);
    }
    if (link.is_greeted() && handlers_.on_closed) handlers_.on_closed(id);
  }

  Link take_stranger(const MeshLink& link) {
    const auto found = std::ranges::find(strangers_, &link, &Link::get);
    if (found == strangers_.end()) return nullptr;
    Link taken = *found;
    strangers_.erase(found);
    return taken;
  }

  EventLoop& loop_;
  MeshOptions options_;
  MeshHandlers handlers_;
  Tls tls_;
  Roots roots_;
  std::vector<Peer> peers_;
  std::deque<Link> strangers_;  // Accepted, and not yet greeted.
  std::string strangers_complaint_;
  std::deque<std::pair<PeerId, MeshLink::Slot>> side_dials_;
  bool is_dialling_sides_ = false;
  uint64_t ticks_ = 0;
  std::optional<Listener> listener_;
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace

Result<std::unique_ptr<Mesh>> Mesh::open(EventLoop& loop, MeshOptions options,
                                         MeshHandlers handlers) {
  PLEDGER_CHECK(options.self < options.peers.size());
  Roots roots;
  for (PeerId peer = 0; peer < options.peers.size(); ++peer)
    PLEDGER_TRY(add_root(options.peers, peer, roots));
  const auto tls = tls_of(options, roots, handlers);
  PLEDGER_TRY(tls);

  auto mesh = std::make_unique<TlsMesh>(loop, std::move(options), std::move(handlers), *tls,
                                        std::move(roots));
  Result<> started;
  loop.call([&] { started = mesh->start(); });
  PLEDGER_TRY(started);
  return mesh;
}

}  // namespace pledger::net
