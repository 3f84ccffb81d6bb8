#include "wallet/requests/authorship.h"

#include <algorithm>
#include <functional>

#include "crypto/hash.h"
#include "crypto/random.h"

namespace pledger::wallet {
namespace {

using EntriesDigest = std::array<uint8_t, 4>;
using ShortStoreId = std::array<uint8_t, 3>;
struct Maker {
  std::array<uint8_t, 3> zeros{};  // They say that the salt is of this kind.
  ShortStoreId store{};
  uint8_t root = 0;  // The low byte of its seal's number.
};
static_assert(ledger::kWindowSeals < 256);
using MaskedMaker = std::array<uint8_t, 7>;
struct EntriesSalt {
  SaltNonce nonce;
  EntriesDigest digest;
  MaskedMaker maker;
};

template <class Out>
Out start_of_hash(std::string_view domain, const auto&... values) {
  const auto hash = crypto::hash<std::array<uint8_t, 32>>(domain, values...);
  Out out;
  std::copy_n(hash.begin(), out.size(), out.begin());
  return out;
}

ShortStoreId shortened(StoreId store) {
  return {static_cast<uint8_t>(store), static_cast<uint8_t>(store >> 8),
          static_cast<uint8_t>(store >> 16)};
}

EntriesDigest digest_of(const notes::SpendingKey& key, const SaltNonce& nonce,
                        std::span<const RecordView> entries) {
  std::vector<Bytes> sorted;
  for (const RecordView& entry : entries) {
    const Request& request = entry->request();
    sorted.push_back(encode(request.operation, request.ref, request.round, entry->state().clerk,
                            entry->state().entered_ms));
  }
  std::ranges::sort(sorted);
  return start_of_hash<EntriesDigest>("pledger.wallet.entries.digest", key.reveal(), nonce, sorted);
}

// A busy member repeats a nonce. If the pad came from that alone, anyone could link those two.
MaskedMaker with_entries_pad(const notes::SpendingKey& key, const SaltNonce& nonce,
                             const EntriesDigest& digest, ByteView bytes) {
  auto pad = start_of_hash<MaskedMaker>("pledger.wallet.entries.pad", key.reveal(), nonce, digest);
  std::ranges::transform(pad, bytes, pad.begin(), std::bit_xor<uint8_t>());
  return pad;
}

}  // namespace

ledger::Salt salt_for(const notes::SpendingKey& key, StoreId store, ledger::SealNumber root,
                      std::span<const RecordView> entries, std::optional<SaltNonce> given) {
  if (entries.empty()) return crypto::random<ledger::Salt>();
  const SaltNonce nonce = given ? *given : crypto::random<SaltNonce>();
  const EntriesDigest digest = digest_of(key, nonce, entries);
  const Maker maker{.store = shortened(store), .root = static_cast<uint8_t>(root)};
  const EntriesSalt salt{nonce, digest, with_entries_pad(key, nonce, digest, encode(maker))};
  return decode<ledger::Salt>(encode(salt)).value();
}

Origin origin_of(const notes::SpendingKey& key, StoreId store, uint64_t restored_ms,
                 const ledger::Salt& salt, ledger::SealNumber seal,
                 std::span<const RecordView> entries) {
  const auto [nonce, digest, masked] = decode<EntriesSalt>(encode(salt)).value();
  const Maker maker = decode<Maker>(with_entries_pad(key, nonce, digest, masked)).value();
  if (entries.empty() || maker.zeros != Maker().zeros) {
    return {Authorship::unstated, ledger::before_window(seal)};
  }
  const auto age = static_cast<uint8_t>(seal - maker.root);
  const ledger::SealNumber root = seal - std::min<ledger::SealNumber>(age, seal);
  const bool names_this_store = maker.store == shortened(store);
  if (std::ranges::count(entries, nullptr) > 0)
    return {Authorship::unclear, root, names_this_store};
  if (digest != digest_of(key, nonce, entries)) {
    return {Authorship::anothers, root, names_this_store};
  }
  // Two copies can have equal entries. Only those from before a restore can have been sent under
  // another id, and nobody is told to act on them.
  const auto is_inherited = [&](const RecordView& entry) {
    return restored_ms != 0 && entry->state().entered_ms <= restored_ms;
  };
  if (!names_this_store && !std::ranges::all_of(entries, is_inherited)) {
    return {Authorship::unclear, root};
  }
  // A store sends nothing that awaits approval, so this one has forgotten a clerk's decision.
  const auto is_held = [](const RecordView& entry) { return entry->state().is_held; };
  return {Authorship::own, root, names_this_store && std::ranges::any_of(entries, is_held)};
}

}  // namespace pledger::wallet
