#include "regions/link.h"

#include <linux/if_tun.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstring>

#include "base/check.h"

namespace pledger::regions {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostWaitingBytes = size_t{256} << 20;
constexpr size_t kLargestPacket = 1 << 17;
constexpr int kReadsInARow = 32;
constexpr auto kLongestSleep = 100ms;

// This is virtio_net_hdr, whose own header is not C++. The kernel hands over a run of TCP segments
// as one packet, which saves dozens of system calls.
struct Offload {
  uint8_t flags;
  uint8_t kind;
  uint16_t header_bytes;
  uint16_t segment_bytes;  // Zero for a single packet.
  uint16_t checksum_start;
  uint16_t checksum_offset;
};

struct Shape {
  Flow flow = Flow::other;
  uint64_t segments = 1;
  uint64_t wire_bytes = 0;
};

template <class Header>
Header header_at(ByteView bytes, size_t offset) {
  Header header{};
  if (offset + sizeof header <= bytes.size()) std::memcpy(&header, &bytes[offset], sizeof header);
  return header;
}

Flow flow_of(const tcphdr& tcp) {
  // Outgoing connections have higher ports than any server.
  const uint16_t port = std::min(ntohs(tcp.source), ntohs(tcp.dest));
  if (port < kFirstValidatorPort || port >= kMeetingPort) return Flow::other;
  if (port >= kFirstRelayPort) return Flow::wallets_and_relays;
  return port % 2 == 0 ? Flow::among_validators : Flow::relays_and_validators;
}

Shape shape_of(ByteView bytes) {
  Shape shape{.wire_bytes = bytes.size() - sizeof(Offload)};
  const auto ip = header_at<iphdr>(bytes, sizeof(Offload));
  if (ip.version != IPVERSION || ip.protocol != IPPROTO_TCP) return shape;
  const auto tcp = header_at<tcphdr>(bytes, sizeof(Offload) + 4 * size_t{ip.ihl});
  shape.flow = flow_of(tcp);
  if (const size_t each = header_at<Offload>(bytes, 0).segment_bytes; each > 0) {
    const size_t headers = 4 * (size_t{ip.ihl} + tcp.doff);
    shape.segments = (shape.wire_bytes - headers + each - 1) / each;
    shape.wire_bytes += (shape.segments - 1) * headers;
  }
  return shape;
}

// A real link does not wait for a core. Without the right to this priority, a busy machine makes
// packets late, which the counts then show.
void make_this_thread_punctual() {
  pthread_setname_np(pthread_self(), "link");
  prctl(PR_SET_TIMERSLACK, 1000);
  const sched_param lowest_real_time{1};
  pthread_setschedparam(pthread_self(), SCHED_FIFO, &lowest_real_time);
}

}  // namespace

void Carried::add(const Carried& other) {
  for (size_t flow = 0; flow < bytes.size(); ++flow) bytes[flow] += other.bytes[flow];
  for (const auto count :
       {&Carried::packets, &Carried::lost, &Carried::over_1_ms_late, &Carried::over_5_ms_late})
    this->*count += other.*count;
  latest = std::max(latest, other.latest);
}

Link::Link(int from_device, int to_device, uint64_t seed)
    : from_device_(from_device), to_device_(to_device), random_(seed) {
  set({});
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Link::set(const Conditions& conditions) {
  const std::scoped_lock lock(mutex_);
  // Each segment must be lost or not by itself.
  const unsigned long offloads = TUN_F_CSUM | (conditions.loss > 0 ? 0 : TUN_F_TSO4);
  PLEDGER_CHECK(ioctl(from_device_, TUNSETOFFLOAD, offloads) == 0);
  conditions_ = conditions;
}

Carried Link::take_count() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(carried_, {});
}

void Link::run(const std::stop_token& stop) {
  make_this_thread_punctual();
  Bytes buffer(kLargestPacket);
  while (!stop.stop_requested()) {
    const std::chrono::nanoseconds left =
        waiting_.empty() ? kLongestSleep : waiting_.front().due - Clock::now();
    const timespec sleep{0, std::clamp<std::chrono::nanoseconds>(left, 0ns, kLongestSleep).count()};
    pollfd device{from_device_, POLLIN, 0};
    const bool has_packets = ppoll(&device, 1, &sleep, nullptr) > 0;
    for (int reads = 0; has_packets && reads < kReadsInARow; ++reads) {
      const ssize_t size = read(from_device_, buffer.data(), buffer.size());
      if (size < ssize_t{sizeof(Offload)}) break;
      take(ByteView(buffer).first(size));
    }
    deliver_due();
  }
}

void Link::take(ByteView bytes) {
  const Shape shape = shape_of(bytes);
  const std::scoped_lock lock(mutex_);
  const bool is_spared = conditions_.spares_wallets && shape.flow == Flow::wallets_and_relays;
  if ((conditions_.is_cut && !is_spared) || waiting_bytes_ > kMostWaitingBytes ||
      std::bernoulli_distribution(conditions_.loss)(random_)) {
    carried_.lost += shape.segments;
    return;
  }
  carried_.bytes[static_cast<size_t>(shape.flow)] += shape.wire_bytes;
  waiting_bytes_ += bytes.size();
  waiting_.push_back(
      {Clock::now() + conditions_.delay, shape.segments, {bytes.begin(), bytes.end()}});
}

void Link::deliver_due() {
  for (; !waiting_.empty() && waiting_.front().due <= Clock::now(); waiting_.pop_front()) {
    const Packet& packet = waiting_.front();
    const auto late = std::chrono::ceil<Duration>(Clock::now() - packet.due);
    const bool has_arrived = write(to_device_, packet.bytes.data(), packet.bytes.size()) > 0;
    waiting_bytes_ -= packet.bytes.size();
    const std::scoped_lock lock(mutex_);
    (has_arrived ? carried_.packets : carried_.lost) += packet.segments;
    if (late > 1ms) carried_.over_1_ms_late += packet.segments;
    if (late > 5ms) carried_.over_5_ms_late += packet.segments;
    carried_.latest = std::max(carried_.latest, late);
  }
}

}  // namespace pledger::regions
