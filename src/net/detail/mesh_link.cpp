#include "net/detail/mesh_link.h"

#include <fmt/format.h>

#include "base/codec.h"

namespace pledger::net {
namespace {

constexpr uint8_t kHelloVersion = 1;
constexpr size_t kMaxHelloBytes = 1024;
constexpr size_t kReadBytes = 64 << 10;

struct Hello {
  std::string mesh;
  uint32_t version = 0;
  Bytes digest;
};

Result<> check(const Hello& hello, const MeshOptions& ours) {
  if (hello.digest != ours.digest) {
    return fail("mismatch", "it belongs to another ledger; compare the two genesis files");
  }
  if (hello.version != ours.version) {
    return fail("mismatch", fmt::format("it speaks version {}, and this release speaks {}",
                                        hello.version, ours.version));
  }
  if (hello.mesh != ours.name) {
    return fail("mismatch", "that port serves another purpose; check the peers' addresses");
  }
  return {};
}

size_t largest_frame(const MeshOptions& options) {
  return std::max(options.max_frame_bytes, kMaxHelloBytes);
}

}  // namespace

MeshLink::MeshLink(EventLoop& loop, const Tls& tls, const MeshOptions& options, Owner& owner)
    : Channel(loop, tls, {kReadBytes, largest_frame(options) + sizeof(uint32_t)}),
      options_(options),
      owner_(owner) {}

void MeshLink::dial(PeerId peer) {
  peer_ = peer;
  connect(options_.peers[peer].address, "");  // The root names the peer, wherever it runs.
}

void MeshLink::send_frame(SharedBytes frame) {
  const auto size = static_cast<uint32_t>(frame ? frame->size() : 0);
  send(std::string(reinterpret_cast<const char*>(&size), sizeof size), std::move(frame));
  sent_since_tick_ = true;
}

void MeshLink::tick() {
  const bool heard = std::exchange(received_at_tick_, received_bytes()) != received_bytes();
  silent_ticks_ = greeted_ && heard ? 0 : silent_ticks_ + 1;
  if (silent_ticks_ > kTicksOfSilence) return abort({"silent", "it has gone silent"});
  if (greeted_ && !std::exchange(sent_since_tick_, false) && is_drained()) send_frame(nullptr);
}

void MeshLink::on_established() {
  const std::optional<PeerId> shown = owner_.peer_with_root(tls().peer_root());
  // The lower id dials, so that two peers have one connection.
  const bool expected = shown && (peer_ ? shown == peer_ : *shown < options_.self);
  if (!expected) {
    return abort({"mismatch", "another validator answers there; check the peers' addresses"});
  }
  peer_ = shown;
  send_frame(share(
      encode_versioned(kHelloVersion, Hello{options_.name, options_.version, options_.digest})));
  flush();  // Before we can refuse its hello, so that both ends can log the reason.
}

size_t MeshLink::on_data(ByteView bytes) {
  ByteView rest = bytes;
  uint32_t size = 0;
  while (!is_closed() && Decoder(rest).read(size)) {
    if (size > (greeted_ ? options_.max_frame_bytes : kMaxHelloBytes)) {
      abort({"too_large", fmt::format("it sent a frame of {} bytes, past the limit", size)});
      break;
    }
    if (rest.size() < sizeof size + size) break;
    const ByteView frame = rest.subspan(sizeof size, size);
    rest = rest.subspan(sizeof size + size);
    if (!greeted_) {
      receive_hello(frame);
    } else if (size > 0) {
      owner_.on_frame(*peer_, frame);
    }
  }
  return bytes.size() - rest.size();
}

void MeshLink::receive_hello(ByteView frame) {
  const Result<> agreed =
      decode_versioned<Hello>(kHelloVersion, frame).and_then([&](const Hello& hello) {
        return check(hello, options_);
      });
  if (!agreed) return abort(agreed.error());
  greeted_ = true;
  owner_.on_greeted(*this);
}

void MeshLink::on_closed(const Error& reason) { owner_.on_lost(*this, reason); }

}  // namespace pledger::net
