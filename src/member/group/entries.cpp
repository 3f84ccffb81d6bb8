#include "group/entries.h"

#include "base/check.h"
#include "crypto/hash.h"
#include "crypto/random.h"

namespace pledger::group {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kFragmentBytes = 128 << 10;
constexpr uint8_t kOfSideStore = 2;  // A command's first byte. A Fragment's is 0 or 1.
constexpr uint64_t kNonce = 0;       // The salt gives each message a key of its own.

using Salt = Digest<struct SaltTag>;

struct Encrypted {
  Salt salt;
  Bytes ciphertext;
};

struct Fragment {
  bool is_last = false;
  Bytes bytes;
};

struct Change {
  Bytes key;
  std::optional<Bytes> value;
};

struct Table {
  std::string name;
  std::vector<Change> changes;
};

struct Writes {
  uint64_t unix_time_ms = 0;
  std::vector<Table> tables;
  std::vector<wallet::HistoryRow> history;
};

crypto::Key salted(const crypto::Key& key, const Salt& salt) {
  return crypto::Key(crypto::hash<crypto::KeyBytes>("pledger.group.salted", key.reveal(), salt));
}

// `to_command` gets each fragment, and its number.
template <class ToCommand>
Commands cut(const crypto::Key& key, const wallet::WriteBatch& batch, uint64_t unix_time_ms,
             ToCommand to_command) {
  Writes writes{unix_time_ms, {}, batch.history};
  for (const auto& [name, changes] : batch.tables) {
    Table& table = writes.tables.emplace_back(Table{name});
    for (const auto& [row, value] : changes) table.changes.push_back({row, value});
  }
  const Bytes encrypted = encrypt(key, encode(writes));
  Commands commands;
  for (ByteView rest = encrypted; !rest.empty();) {
    const size_t size = std::min(rest.size(), kFragmentBytes);
    commands.push_back(
        to_command(Fragment{size == rest.size(), to_bytes(rest.first(size))}, commands.size()));
    rest = rest.subspan(size);
  }
  return commands;
}

Bytes command_of(const SideEntry& entry) { return encode_versioned(kOfSideStore, entry); }

}  // namespace

Bytes encrypt(const crypto::Key& key, ByteView plain) {
  const auto salt = crypto::random<Salt>();
  return encode_versioned(kVersion,
                          Encrypted{salt, crypto::encrypt(salted(key, salt), kNonce, plain)});
}

Result<Bytes> decrypt(const crypto::Key& key, ByteView encrypted) {
  const auto parts = decode_versioned<Encrypted>(kVersion, encrypted);
  PLEDGER_TRY(parts);
  auto plain = crypto::decrypt(salted(key, parts->salt), kNonce, parts->ciphertext);
  if (!plain) return fail("wrong_key", "the group's data is damaged, or belongs to another seed");
  return std::move(*plain);
}

Commands to_commands(const crypto::Key& key, const wallet::WriteBatch& batch,
                     uint64_t unix_time_ms) {
  return cut(key, batch, unix_time_ms,
             [](const Fragment& fragment, uint32_t) { return encode(fragment); });
}

Commands to_commands(const crypto::Key& key, StoreId store, const wallet::WriteBatch& batch,
                     uint64_t unix_time_ms) {
  return cut(key, batch, unix_time_ms, [store](Fragment fragment, uint32_t number) {
    const auto kind = fragment.is_last ? SideEntry::Kind::last_part : SideEntry::Kind::part;
    return command_of({store, kind, number, std::move(fragment.bytes)});
  });
}

Commands to_begin(const crypto::Key& key, StoreId store, ByteView address) {
  return {command_of({store, SideEntry::Kind::beginning, 0, encrypt(key, address)})};
}

Commands to_end(StoreId store) { return {command_of({store, SideEntry::Kind::end})}; }

std::optional<Step> StepAssembler::add(order::Point point, const order::Payload& payload) {
  const auto* command = std::get_if<order::Command>(&payload);
  if (command == nullptr) {
    // A batch's fragments are proposed together, so only a new leader's first entry cuts one short.
    PLEDGER_CHECK(unfinished_.empty() || std::holds_alternative<order::Bound>(payload) ||
                  std::holds_alternative<order::Noop>(payload));
    unfinished_.clear();
    return Step{point, {}, payload};
  }
  if (!command->bytes.empty() && command->bytes.front() == kOfSideStore) {
    PLEDGER_CHECK(unfinished_.empty());
    return Step{point, {}, {}, decode_versioned<SideEntry>(kOfSideStore, command->bytes).value()};
  }
  const auto fragment = decode<Fragment>(command->bytes);
  PLEDGER_CHECK(fragment.has_value());
  unfinished_.insert(unfinished_.end(), fragment->bytes.begin(), fragment->bytes.end());
  if (!fragment->is_last) return std::nullopt;
  return Step{point, std::exchange(unfinished_, {})};
}

std::optional<Step> BatchAssembler::add(order::Point point, SideEntry& entry) {
  Bytes bytes = std::exchange(entry.bytes, {});
  if (entry.number == 0) {
    began_at_ = point.index;
    unfinished_ = std::move(bytes);
  } else if (began_at_) {
    unfinished_.insert(unfinished_.end(), bytes.begin(), bytes.end());
  }
  if (entry.kind == SideEntry::Kind::part || !std::exchange(began_at_, std::nullopt))
    return std::nullopt;
  return Step{point, std::exchange(unfinished_, {})};
}

Result<uint64_t> merge_into(wallet::WriteBatch& batch, const crypto::Key& key, const Step& step) {
  if (step.encrypted.empty()) return 0;
  auto writes = decrypt(key, step.encrypted).and_then(decode<Writes>);
  PLEDGER_TRY(writes);
  for (auto& [name, changes] : writes->tables) {
    wallet::WriteBatch::Table& table = batch.tables[name];
    for (auto& [row, value] : changes) table.insert_or_assign(std::move(row), std::move(value));
  }
  std::ranges::move(writes->history, std::back_inserter(batch.history));
  return writes->unix_time_ms;
}

}  // namespace pledger::group
