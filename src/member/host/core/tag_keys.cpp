#include "host/core/tag_keys.h"

#include "crypto/hash.h"
#include "notes/channel.h"

namespace pledger::host {
namespace {

// It takes a few at a time, since the mailroom reads the same storage meanwhile.
std::vector<wallet::Row> all_rows_in(wallet::Storage& storage) {
  constexpr size_t kRowsAtOnce = 256;
  std::vector<wallet::Row> all;
  for (wallet::KeyRange left{{}, Bytes(sizeof(notes::Address) + 1, 0xff)};;) {
    auto rows = storage.range(kTagKeysTable, left, kRowsAtOnce);
    if (!rows || rows->empty()) return all;
    left.pass(rows->back().key);
    std::ranges::move(*rows, std::back_inserter(all));
  }
}

}  // namespace

SavedTagKeys::SavedTagKeys(Loop& loop, Workers& workers, std::shared_ptr<wallet::Storage> storage) {
  offload(
      workers, loop,
      [storage = std::move(storage)]() -> Rows {
        return std::make_shared<const std::vector<wallet::Row>>(all_rows_in(*storage));
      },
      lifetime_.guard(
          [this](Rows rows) { take_ ? take_(std::move(rows)) : void(rows_ = std::move(rows)); }));
}

void SavedTagKeys::when_read(Callback<Rows> take) {
  rows_ ? take(std::exchange(rows_, nullptr)) : void(take_ = std::move(take));
}

BankKey::BankKey(notes::MemberId bank, const notes::PublicKeys& keys) : bank(bank), keys(keys) {
  const auto digest = crypto::hash<Digest<struct BankKeyTag>>("pledger.host.bank_key", bank, keys);
  name = decode<uint64_t>(ByteView(digest.bytes).first(sizeof name)).value();
}

Bytes TagKeys::prefix() const { return encode(address_of(key_), member_); }

void TagKeys::load(wallet::Storage& storage) {
  load(storage.list(kTagKeysTable, prefix()).value_or(std::vector<wallet::Row>()));
}

void TagKeys::load(std::span<const wallet::Row> rows) {
  const Bytes own = prefix();
  for (auto row = std::ranges::lower_bound(rows, own, {}, &wallet::Row::key);
       row != rows.end() && wallet::has_prefix(row->key, own); ++row) {
    if (const auto entries = decode<std::vector<Entry>>(row->value))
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
