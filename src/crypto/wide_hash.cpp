#include "crypto/wide_hash.h"

#include <absl/container/fixed_array.h>
#include <endian.h>

#include <algorithm>

namespace pledger::crypto {
namespace {

using lanes::kBlockBytes;

constexpr size_t kHashBytes = SHA256_DIGEST_LENGTH;
// Fewer are hashed sooner one by one.
constexpr size_t kLeastInLanes = 4;

size_t padded_size(size_t message_bytes) {
  return (message_bytes + sizeof(uint64_t)) / kBlockBytes * kBlockBytes + kBlockBytes;
}

void write_padding(std::span<uint8_t> padding, uint64_t message_bytes) {
  const uint64_t bits = htobe64(8 * message_bytes);
  std::memset(padding.data(), 0, padding.size());
  padding[0] = 0x80;
  std::memcpy(padding.last(sizeof bits).data(), &bits, sizeof bits);
}

// Returns how many it has hashed.
size_t hash_in_lanes(std::string_view domain, ByteView items, size_t count, uint8_t* out) {
  const size_t item_bytes = items.size() / count;
  const Bytes prefix = encode(as_bytes(domain));
  const size_t size = prefix.size() + item_bytes;
  const size_t stride = padded_size(size);
  absl::FixedArray<uint8_t, 2 * kBlockBytes * lanes::kCount> messages(stride * lanes::kCount);
  for (size_t at = 0; at < messages.size(); at += stride) {
    std::ranges::copy(prefix, &messages[at]);
    write_padding({&messages[at + size], stride - size}, size);
  }
  size_t done = 0;
  while (count - done >= kLeastInLanes) {
    const size_t used = std::min(lanes::kCount, count - done);
    for (size_t lane = 0; lane < used; ++lane) {
      std::memcpy(&messages[lane * stride + prefix.size()], &items[(done + lane) * item_bytes],
                  item_bytes);
    }
    lanes::States states = lanes::initial_states();
    lanes::compress(states, {messages.data(), stride, kBlockBytes, stride / kBlockBytes, used});
    for (size_t lane = 0; lane < used; ++lane) {
      lanes::write_digest(states[lane], out + kHashBytes * done++);
    }
  }
  return done;
}

}  // namespace

void hash_each(std::string_view domain, ByteView items, size_t count, uint8_t* out) {
  size_t done = count < kLeastInLanes ? 0 : hash_in_lanes(domain, items, count, out);
  for (; done < count; ++done) {
    const size_t item_bytes = items.size() / count;
    Hasher hasher(domain);
    hasher(items.data() + done * item_bytes, item_bytes);
    std::ranges::copy(hasher.finish(), out + kHashBytes * done);
  }
}

void WideHasher::operator()(const void* data, size_t size) {
  ByteView rest(static_cast<const uint8_t*>(data), size);
  while (!rest.empty()) {
    if (gathered_ == 0 && rest.size() >= kStripeBytes) {
      deal(rest.data(), rest.size() / kStripeBytes);
      rest = rest.last(rest.size() % kStripeBytes);
      continue;
    }
    const size_t taken = std::min(rest.size(), kStripeBytes - gathered_);
    std::memcpy(&pending_[gathered_], rest.data(), taken);
    rest = rest.subspan(taken);
    gathered_ = (gathered_ + taken) % kStripeBytes;
    if (gathered_ == 0) deal(pending_.data(), 1);
  }
}

void WideHasher::deal(const uint8_t* stripes, size_t count) {
  lanes::compress(states_, {stripes, kBlockBytes, kStripeBytes, count});
  stripes_ += count;
}

std::array<uint8_t, 32> WideHasher::finish() {
  std::array<uint8_t, kBlockBytes> padding;
  write_padding(padding, stripes_ * kBlockBytes);
  lanes::compress(states_, {.first = padding.data(), .in_each = 1});
  std::array<uint8_t, lanes::kCount * kHashBytes> hashes;
  for (size_t lane = 0; lane < lanes::kCount; ++lane) {
    lanes::write_digest(states_[lane], &hashes[lane * kHashBytes]);
  }
  outer_(hashes.data(), hashes.size());
  outer_(pending_.data(), gathered_);
  return outer_.finish();
}

}  // namespace pledger::crypto
