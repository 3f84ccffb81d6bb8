// The keys by which a host finds the rows that banks send to its members. Each takes a key
// exchange, and 10,000 members with 200 banks have two million, so they are saved for the next
// start.
#pragma once

#include "notes/registry.h"
#include "notes/tag.h"
#include "wallet/store/store.h"

namespace pledger::host {

inline constexpr std::string_view kTagKeysTable = "mail.tag_keys.1";

// One of a bank's keys, past or present.
struct BankKey {
  BankKey(notes::MemberId bank, const notes::PublicKeys& keys);

  notes::MemberId bank;
  notes::PublicKeys keys;
  uint64_t name;  // A hash of both.
};

// Every member's rows, which it begins to read at once. Reading them in order is many times quicker
// than asking for each member's. It may be made on any thread, and is then used from `loop`.
class SavedTagKeys {
 public:
  using Rows = std::shared_ptr<const std::vector<wallet::Row>>;

  SavedTagKeys(Loop& loop, Workers& workers, std::shared_ptr<wallet::Storage> storage);
  // For one caller. `take` may run within the call.
  void when_read(Callback<Rows> take);

 private:
  Rows rows_;
  Callback<Rows> take_;
  Lifetime lifetime_;
};

// One member's. A key is saved under all that it was made from, so no row can become wrong, not
// even in a recovery. One that is missing or cannot be read is made again.
class TagKeys {
 public:
  TagKeys(const notes::ViewingKey& key, notes::MemberId member) : key_(key), member_(member) {}

  void load(wallet::Storage& storage);
  void load(std::span<const wallet::Row> rows);  // From among every member's.
  // None if the bank's key is a weak point.
  std::optional<notes::TagKey> from(const BankKey& bank);
  // The row of kTagKeysTable for those that `from` has had to make, if any.
  std::optional<wallet::Row> new_row() const;

  static Result<> erase(wallet::Store& store, const notes::Address& member);

 private:
  struct Entry {
    uint64_t name = 0;
    Blob<16, notes::TagKeyTag> key;
  };

  Bytes prefix() const;

  const notes::ViewingKey& key_;
  const notes::MemberId member_;
  std::vector<Entry> saved_;
  size_t next_ = 0;  // Banks mostly come in the order in which they were saved.
  std::vector<Entry> made_;
};

}  // namespace pledger::host
