#include "host/core/tag_keys.h"

#include "crypto/hash.h"
#include "notes/channel.h"

namespace pledger::host {

BankKey::BankKey(notes::MemberId bank, const notes::PublicKeys& keys) : bank(bank), keys(keys) {
  const auto digest = crypto::hash<Digest<struct BankKeyTag>>("pledger.host.bank_key", bank, keys);
  name = decode<uint64_t>(ByteView(digest.bytes).first(sizeof name)).value();
}

Bytes TagKeys::prefix() const { return encode(address_of(key_), member_); }

void TagKeys::load(wallet::Storage& storage) {
  for (const wallet::Row& row :
       storage.list(kTagKeysTable, prefix()).value_or(std::vector<wallet::Row>())) {
    if (const auto entries = decode<std::vector<Entry>>(row.value))
      saved_.insert(saved_.end(), entries->begin(), entries->end());
  }
}

std::optional<notes::TagKey> TagKeys::from(const BankKey& bank) {
  for (size_t tried = 0; tried < saved_.size(); ++tried) {
    const Entry& entry = saved_[next_++ % saved_.size()];
    if (entry.name == bank.name) return notes::TagKey(entry.key);
  }
  const auto channel = notes::Channel::from(bank.bank, bank.keys, key_, member_);
  if (!channel) return std::nullopt;
  notes::TagKey made = channel->tag_key();
  made_.push_back({bank.name, made.reveal()});
  return made;
}

// A new bank adds a short row for each member, and rewrites none.
std::optional<wallet::Row> TagKeys::new_row() const {
  if (made_.empty()) return std::nullopt;
  return wallet::Row{encode(address_of(key_), member_, made_.front().name), encode(made_)};
}

Result<> TagKeys::erase(wallet::Store& store, const notes::Address& member) {
  return store.list(kTagKeysTable, encode(member)).map([&](const std::vector<wallet::Row>& rows) {
    for (const wallet::Row& row : rows) store.erase(kTagKeysTable, row.key);
  });
}

}  // namespace pledger::host
