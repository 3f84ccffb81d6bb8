#pragma once

#include "net/detail/channel.h"
#include "net/mesh.h"

namespace pledger::net {

// A connection of a mesh: a hello each way, then frames, each behind its 32-bit length. An empty
// frame only shows that the sender is alive. If either hello says that its sender does not know the
// other, one introduction each way follows in place of frames.
class MeshLink final : public Channel {
 public:
  static constexpr int kTicksOfSilence = 6;

  // Which of a peer's connections it is. Those of the bulk lane come last.
  using Slot = uint8_t;
  static constexpr Slot kUrgent = 0;
  static constexpr Slot kBackground = 1;
  static constexpr Slot kFirstBulk = 2;
  static constexpr Slot kMostSlots = kFirstBulk + 32;

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual std::optional<PeerId> peer_with_root(const Fingerprint& root) const = 0;
    virtual void on_greeted(MeshLink& link) = 0;
    virtual void on_frame(PeerId from, ByteView frame) = 0;
    virtual void on_receiving(PeerId from) = 0;
    virtual void on_introduction(ByteView introduction) = 0;
    virtual void on_lost(MeshLink& link, const Error& reason) = 0;
  };

  MeshLink(EventLoop& loop, const Tls& tls, const MeshOptions& options, Owner& owner);

  void dial(PeerId peer, Slot slot);
  void send_frame(SharedBytes frame);
  // The packets that TCP would still send at once after such a frame. Below zero, it would wait.
  int64_t room_after(size_t frame_bytes);
  // As of that call. A full send buffer shows a wide link, which one connection cannot fill.
  bool is_link_full() const { return room_.is_link_full && queued_bytes() < kLeastBacklogBytes; }
  // Silence is counted in ticks, so a process that was itself paused does not blame its peers.
  void tick();

  std::optional<PeerId> peer() const { return peer_; }
  Slot slot() const { return slot_; }  // The end that accepts learns it from the hello.
  bool is_greeted() const { return greeted_; }
  bool is_open() const { return greeted_ && !is_closed(); }
  uint32_t version() const { return version_; }

 private:
  static constexpr size_t kLeastBacklogBytes = 256 << 10;

  void on_established() override;
  size_t on_data(ByteView bytes) override;
  void on_closed(const Error& reason) override;
  size_t frame_limit() const;
  void receive_hello(ByteView frame);
  void receive_introduction(ByteView frame);

  const MeshOptions& options_;
  Owner& owner_;
  std::optional<PeerId> peer_;
  Slot slot_ = kUrgent;
  bool knows_peer_ = false;
  bool introducing_ = false;  // The next frame is the last.
  bool greeted_ = false;
  uint32_t version_ = 0;
  bool sent_since_tick_ = false;
  uint64_t received_at_tick_ = 0;
  int silent_ticks_ = 0;
  SendRoom room_;  // Less what has been sent since.
  Instant room_read_at_;
};

}  // namespace pledger::net
