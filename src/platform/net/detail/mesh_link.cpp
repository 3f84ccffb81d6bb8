#include "net/detail/mesh_link.h"

#include <fmt/format.h>

#include "base/codec.h"

namespace pledger::net {
namespace {

constexpr uint8_t kHelloVersion = 2;
constexpr size_t kMaxHelloBytes = 1024;
constexpr size_t kMaxIntroductionBytes = 2 << 20;
constexpr size_t kLongFrameBytes = 4 << 10;
constexpr int kBulkSendBufferBytes = 1 << 20;
constexpr size_t kReadBytes = 16 << 10;  // A validator may have 500 links.

// Every later release must still send and read this, or it could not agree on anything else.
struct Hello {
  std::string mesh;
  uint32_t version = 0;
  uint32_t oldest_version = 0;
  Bytes digest;
  bool knows_peer = false;
};

Error unknown_peer() {
  return {
      "mismatch",
      "one end does not know the other's certificate; it may have missed a change of the peers"};
}

// The hello cannot grow, so the end that dials says in this name which connection it opens.
std::string name_of(const MeshOptions& options, MeshLink::Slot slot) {
  return slot == MeshLink::kUrgent ? options.name : fmt::format("{}/{}", options.name, slot);
}

Result<MeshLink::Slot> check(const Hello& hello, const MeshOptions& ours) {
  if (hello.digest != ours.digest) {
    return fail("mismatch", "it belongs to another ledger; compare the two genesis files");
  }
  if (std::min(hello.version, ours.version) <
      std::max(hello.oldest_version, ours.oldest_version.value_or(ours.version))) {
    return fail("mismatch", fmt::format("it speaks version {}, and this release speaks {}",
                                        hello.version, ours.version));
  }
  for (MeshLink::Slot slot = 0; slot < MeshLink::kMostSlots; ++slot) {
    if (hello.mesh == name_of(ours, slot)) return slot;
  }
  return fail("mismatch", "that port serves another purpose; check the peers' addresses");
}

size_t largest_frame(const MeshOptions& options) {
  return std::max(options.max_frame_bytes, kMaxIntroductionBytes);
}

}  // namespace

MeshLink::MeshLink(EventLoop& loop, const Tls& tls, const MeshOptions& options, Owner& owner)
    : Channel(loop, tls, {kReadBytes, largest_frame(options) + sizeof(uint32_t)}),
      options_(options),
      owner_(owner) {}

void MeshLink::dial(PeerId peer, Slot slot) {
  peer_ = peer;
  slot_ = slot;
  connect(options_.peers[peer].address, "");  // The root names the peer, wherever it runs.
}

void MeshLink::send_frame(SharedBytes frame) {
  const auto size = static_cast<uint32_t>(frame ? frame->size() : 0);
  send(std::string(reinterpret_cast<const char*>(&size), sizeof size), std::move(frame));
  sent_since_tick_ = true;
  room_.packets -= room_.packets_for(size);
}

int64_t MeshLink::room_after(size_t frame_bytes) {
  using namespace std::chrono_literals;
  const auto left = [&] { return room_.packets - room_.packets_for(frame_bytes); };
  if (const Instant now = loop().now(); now - room_read_at_ > (left() < 0 ? 2ms : 50ms)) {
    room_read_at_ = now;
    room_ = socket().send_room();
    room_.packets -= room_.packets_for(queued_bytes());
  }
  return left();
}

void MeshLink::tick() {
  const bool heard = std::exchange(received_at_tick_, received_bytes()) != received_bytes();
  silent_ticks_ = greeted_ && heard ? 0 : silent_ticks_ + 1;
  if (silent_ticks_ > kTicksOfSilence) return abort({"silent", "it has gone silent"});
  if (greeted_ && !std::exchange(sent_since_tick_, false) && is_drained()) send_frame(nullptr);
}

void MeshLink::on_established() {
  const std::optional<Fingerprint> root = tls().peer_root();
  const std::optional<PeerId> shown = root ? owner_.peer_with_root(*root) : std::nullopt;
  // One end dials, so that two peers have one connection. It is the higher id, since a newcomer
  // knows those before it, and they may not know it.
  if (shown && (peer_ ? shown != peer_ : *shown <= options_.self)) {
    return abort({"mismatch", "another validator answers there; check the peers' addresses"});
  }
  knows_peer_ = shown.has_value();
  if (shown) peer_ = shown;
  send_frame(share(encode_versioned(
      kHelloVersion,
      Hello{name_of(options_, slot_), options_.version,
            options_.oldest_version.value_or(options_.version), options_.digest, knows_peer_})));
  flush();  // Before we can refuse its hello, so that both ends can log the reason.
}

size_t MeshLink::on_data(ByteView bytes) {
  ByteView rest = bytes;
  uint32_t size = 0;
  while (!is_closed() && Decoder(rest).read(size)) {
    if (size > frame_limit()) {
      abort({"too_large", fmt::format("it sent a frame of {} bytes, past the limit", size)});
      break;
    }
    if (greeted_ && size >= kLongFrameBytes) owner_.on_receiving(*peer_);
    if (rest.size() < sizeof size + size) break;
    const ByteView frame = rest.subspan(sizeof size, size);
    rest = rest.subspan(sizeof size + size);
    if (introducing_) {
      receive_introduction(frame);
    } else if (!greeted_) {
      receive_hello(frame);
    } else if (size > 0) {
      owner_.on_frame(*peer_, frame);
    }
  }
  return bytes.size() - rest.size();
}

size_t MeshLink::frame_limit() const {
  if (greeted_) return options_.max_frame_bytes;
  return introducing_ ? kMaxIntroductionBytes : kMaxHelloBytes;
}

void MeshLink::receive_hello(ByteView frame) {
  const auto hello = decode_versioned<Hello>(kHelloVersion, frame);
  const Result<Slot> agreed =
      hello.and_then([&](const Hello& theirs) { return check(theirs, options_); });
  if (!agreed) return abort(agreed.error());
  if (!knows_peer_ || !hello->knows_peer) {
    introducing_ = true;
    send_frame(options_.introduction.empty() ? nullptr : share(options_.introduction));
    return flush();
  }
  if (*peer_ > options_.self) slot_ = *agreed;
  // Linux enlarges a send buffer only after a write has found it full, which then waits for an
  // acknowledgement. A lane of one connection may need more than a program can ask for.
  if (slot_ >= kFirstBulk && options_.bulk_connections > 1) set_send_buffer(kBulkSendBufferBytes);
  version_ = std::min(hello->version, options_.version);
  greeted_ = true;
  owner_.on_greeted(*this);
}

// The end with more to tell waits for the other to hang up, so that all of it arrives. It listens
// too, since the shorter introduction may be the newer.
void MeshLink::receive_introduction(ByteView frame) {
  const bool has_more_to_tell = frame.size() < options_.introduction.size();
  if (!frame.empty()) owner_.on_introduction(frame);
  if (!has_more_to_tell) abort(unknown_peer());
}

void MeshLink::on_closed(const Error& reason) {
  owner_.on_lost(*this, introducing_ ? unknown_peer() : reason);
}

}  // namespace pledger::net
