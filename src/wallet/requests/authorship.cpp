#include "wallet/requests/authorship.h"

#include <algorithm>

#include "crypto/hash.h"
#include "crypto/random.h"

namespace pledger::wallet {
namespace {

// Two salts are equal by chance only if their nonces are, and they are for the same entries.
using SaltNonce = std::array<uint8_t, 6>;
struct EntriesSalt {
  SaltNonce nonce;
  std::array<uint8_t, 4> check;  // Says that there is a digest.
  std::array<uint8_t, 5> digest;
  uint8_t root = 0;  // The low byte of its seal's number, plus a pad.
};
static_assert(ledger::kWindowSeals < 256);

void fill_from_hash(std::span<uint8_t> out, std::string_view domain, const auto&... values) {
  const auto hash = crypto::hash<std::array<uint8_t, 32>>(domain, values...);
  std::copy_n(hash.begin(), out.size(), out.begin());
}

EntriesSalt entries_salt(const notes::SpendingKey& key, const SaltNonce& nonce,
                         std::span<const RecordView> entries) {
  std::vector<Bytes> sorted;
  for (const RecordView& entry : entries) {
    if (!entry) continue;
    const Request& request = entry->request();
    sorted.push_back(encode(request.operation, request.ref, request.round, entry->state().clerk,
                            entry->state().entered_ms));
  }
  std::ranges::sort(sorted);
  EntriesSalt salt{.nonce = nonce};
  fill_from_hash(salt.check, "pledger.wallet.entries.check", key.reveal(), nonce);
  fill_from_hash({&salt.root, 1}, "pledger.wallet.entries.root", key.reveal(), nonce);
  fill_from_hash(salt.digest, "pledger.wallet.entries.digest", key.reveal(), nonce, sorted);
  return salt;
}

}  // namespace

ledger::Salt salt_for(const notes::SpendingKey& key, ledger::SealNumber root,
                      std::span<const RecordView> entries) {
  if (entries.empty()) return crypto::random<ledger::Salt>();
  EntriesSalt salt = entries_salt(key, crypto::random<SaltNonce>(), entries);
  salt.root += static_cast<uint8_t>(root);
  return decode<ledger::Salt>(encode(salt)).value();
}

Origin origin_of(const notes::SpendingKey& key, const ledger::Salt& salt, ledger::SealNumber seal,
                 std::span<const RecordView> entries) {
  const auto stated = decode<EntriesSalt>(encode(salt)).value();
  const EntriesSalt own = entries_salt(key, stated.nonce, entries);
  if (stated.check != own.check) return {Authorship::unstated, ledger::before_window(seal)};
  const auto age = static_cast<uint8_t>(seal - (stated.root - own.root));
  const ledger::SealNumber root = seal - std::min<ledger::SealNumber>(age, seal);
  if (std::ranges::count(entries, nullptr) > 0) return {Authorship::unclear, root};
  return {stated.digest == own.digest ? Authorship::own : Authorship::anothers, root};
}

}  // namespace pledger::wallet
