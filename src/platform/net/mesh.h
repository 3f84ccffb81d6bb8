#pragma once

#include "net/address.h"
#include "net/event_loop.h"
#include "net/identity.h"
#include "net/shared_bytes.h"

namespace pledger::net {

using PeerId = uint32_t;

// TCP delivers in order, so a lost packet holds up all that follows it for a round trip, and a full
// window holds it up for longer. Each lane to a far peer is therefore a connection of its own.
enum class Lane : uint8_t {
  urgent,      // Small frames, such as votes.
  bulk,        // Large ones that somebody waits for.
  background,  // Copies of what is stored.
};

struct MeshPeer {
  Address address;
  // Whoever shows a certificate from this root is this peer. With none, there is no such peer.
  std::string authority_pem;

  bool operator==(const MeshPeer&) const = default;
};

struct MeshOptions {
  std::string name;  // For the log. Peers must agree on it, so crossed ports are noticed.
  PeerId self = 0;
  std::vector<MeshPeer> peers;  // By id, this one included.
  Address listen;
  ShownIdentity identity;
  // The newest and the oldest version of the frames that this peer speaks. Two peers use the newest
  // that both do, and refuse each other if there is none or if they differ in `digest`.
  uint32_t version = 1;
  std::optional<uint32_t> oldest_version;  // By default, `version`.
  Bytes digest;
  // When one end does not know the other, they exchange these and hang up. It may show anyone who
  // the peers are now, so it must be public and prove itself. The longer one surely arrives,
  // and the shorter one unless the connection is reset.
  Bytes introduction;
  size_t max_frame_bytes = 16 << 20;
  size_t max_queue_bytes = 32 << 20;                 // For each peer.
  Duration silence_limit = std::chrono::seconds(3);  // Then the connection is made anew.
  // Peers that agree on this version or a later one have lanes, if they are at least this far
  // apart. Nearer ones mend a loss at once, and save packets by sharing one connection.
  std::optional<uint32_t> lanes_since_version;
  Duration lanes_from_round_trip = std::chrono::milliseconds(10);
  // TCP lets a quiet connection send ten packets in a round trip, and doubles that in each. So a
  // sudden load waits for several round trips, unless it can spill into more connections. With
  // more than one, bulk frames may overtake each other. The peer that dials decides.
  uint8_t bulk_connections = 1;
};

// Each runs on the mesh's loop, never from inside a call to the mesh, and any may be left empty.
// None may destroy the mesh.
struct MeshHandlers {
  Callback<PeerId, ByteView> on_frame;  // The view lasts until the handler returns.
  Callback<PeerId> on_connected;
  Callback<PeerId> on_closed;  // At once if the peer's process dies, else after `silence_limit`.
  // From anyone at all. Without this handler a stranger fails the handshake, and learns nothing.
  Callback<ByteView> on_introduction;
  // Part of a long frame has come. On a slow link, no other can arrive for a while.
  Callback<PeerId> on_receiving;
};

// A mutual-TLS connection to each peer, remade whenever it breaks. Frames arrive whole, but any may
// be lost, so senders must recover. Urgent ones arrive in order. So do those of another lane,
// except as its connection comes or goes: without one, they travel with the urgent ones.
// Open and destroy it on any thread; use it only on its loop. Frames sent by one task leave
// together when that task ends.
class Mesh {
 public:
  static Result<std::unique_ptr<Mesh>> open(EventLoop& loop, MeshOptions options,
                                            MeshHandlers handlers);
  virtual ~Mesh() = default;

  // False if the frame was dropped, since the peer is not connected, its queue is full, or the
  // frame has more than `max_frame_bytes`. A frame is never empty.
  virtual bool send(PeerId to, SharedBytes frame, Lane lane = Lane::urgent) = 0;

  virtual bool is_connected(PeerId peer) const = 0;
  virtual size_t connections_of(PeerId peer, Lane lane) const = 0;
  virtual size_t queued_bytes(PeerId peer) const = 0;   // In all lanes.
  virtual uint32_t version_for(PeerId peer) const = 0;  // The agreed one, or 0 if not connected.

  // Replaces those two options. A peer that is in both lists keeps its connection. One that has
  // gone keeps it just long enough for what is queued to leave, unless its id now has another root.
  // A root that cannot be used is logged and left out.
  virtual void set_peers(std::vector<MeshPeer> peers, Bytes introduction) = 0;
};

}  // namespace pledger::net
