// One direction between two network namespaces. It carries their IP packets, late.
#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <random>
#include <thread>

#include "base/bytes.h"
#include "base/loop.h"

namespace pledger::regions {

// A link tells whose a packet is by these ports. Each server takes two.
inline constexpr uint16_t kFirstValidatorPort = 7000;
inline constexpr uint16_t kFirstRelayPort = 8000;
inline constexpr uint16_t kMeetingPort = 9000;

enum class Flow : uint8_t { among_validators, relays_and_validators, wallets_and_relays, other };

struct Conditions {
  Duration delay{};
  double loss = 0;  // The share of packets.
  bool is_cut = false;
  bool spares_wallets = false;  // From the cut.
};

struct Carried {
  // By Flow. They are as on a link of 1,500-byte packets, with IP and TCP headers.
  std::array<uint64_t, 4> bytes{};
  uint64_t packets = 0;
  uint64_t lost = 0;  // By the conditions, or since too many were waiting.
  // The link's own error: those that it delivered so much later than it meant to.
  uint64_t over_1_ms_late = 0;
  uint64_t over_5_ms_late = 0;
  Duration latest{};

  void add(const Carried& other);
};

// Any thread may use it. It has a thread of its own.
class Link {
 public:
  // Both are TUN devices with IFF_VNET_HDR that do not block, and must outlive it.
  Link(int from_device, int to_device, uint64_t seed);

  void set(const Conditions& conditions);
  // What it has carried since the last call.
  Carried take_count();

 private:
  using Clock = std::chrono::steady_clock;
  struct Packet {
    Clock::time_point due;
    uint64_t segments = 0;
    Bytes bytes;
  };

  void run(const std::stop_token& stop);
  void take(ByteView bytes);
  void deliver_due();

  const int from_device_;
  const int to_device_;
  std::mt19937_64 random_;
  std::deque<Packet> waiting_;
  size_t waiting_bytes_ = 0;
  std::mutex mutex_;  // For the next two.
  Conditions conditions_;
  Carried carried_;
  std::jthread thread_;
};

}  // namespace pledger::regions
