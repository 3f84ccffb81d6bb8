// Nearly every signature that a process checks, and every call that it encrypts, is under one of
// the validators' few keys. So a key that is used often gets a table of its multiples.
#include <decaf/point_255.h>

#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "crypto/exchange_table.h"
#include "crypto/fresh_exchange.h"
#include "crypto/signer_table.h"
#include "crypto/sodium.h"

namespace pledger::crypto {
namespace {

// By then a table would have paid for itself.
constexpr int kUsesBeforeTable = 16;
// More than a ledger has validators at once. When it is full, it starts again.
constexpr size_t kMostKeys = 512;

// Thread-safe.
template <class Table, class PublicKey>
class Tables {
 public:
  // Null for a key that is rare, or that can have none.
  static std::shared_ptr<const Table> use(const PublicKey& key) {
    static auto* const all = new Tables;  // Other threads may outlive the program's statics.
    auto table = all->find(key);
    return table ? table : all->count(key);
  }

 private:
  struct Entry {
    uint64_t uses = 0;
    std::shared_ptr<const Table> table;
  };

  std::shared_ptr<const Table> find(const PublicKey& key) {
    const std::shared_lock lock(mutex_);
    const auto found = entries_.find(key);
    return found == entries_.end() ? nullptr : found->second.table;
  }

  std::shared_ptr<const Table> count(const PublicKey& key) {
    std::unique_lock lock(mutex_);
    if (entries_.size() >= kMostKeys) entries_.clear();
    if (entries_[key].uses++ != kUsesBeforeTable) return nullptr;
    lock.unlock();
    std::optional<Table> made = Table::of(key);
    if (!made) return nullptr;
    lock.lock();
    return entries_[key].table = std::make_shared<const Table>(std::move(*made));
  }

  std::shared_mutex mutex_;
  std::map<PublicKey, Entry> entries_;
};

}  // namespace

bool is_signed_by(const SignerKey& key, ByteView message, const Signature& signature) {
  if (const auto table = Tables<SignerTable, SignerKey>::use(key)) {
    return table->holds(message, signature);
  }
  return crypto_sign_verify_detached(signature.bytes.data(), message.data(), message.size(),
                                     key.bytes.data()) == 0;
}

FreshExchange fresh_exchange(const ExchangeKey& theirs) {
  const Key secret = random_key();
  ExchangeKey ephemeral;
  decaf_x25519_derive_public_key(ephemeral.bytes.data(), secret.reveal().bytes.data());
  const auto table = Tables<ExchangeTable, ExchangeKey>::use(theirs);
  return {ephemeral,
          table ? table->shared_key(secret) : shared_key(secret, theirs).value_or(secret)};
}

}  // namespace pledger::crypto
