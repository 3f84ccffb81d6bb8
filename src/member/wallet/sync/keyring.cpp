#include "wallet/sync/keyring.h"

#include "notes/earlier_keys.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kTable = "sync.earlier_keys";
constexpr std::string_view kHandedOverTable = "sync.handed_over";  // At most one row, with no key.

}  // namespace

Keyring::Keyring(Store& store, const notes::ViewingKey& key)
    : store_(store), keys_{key}, own_address_(address_of(key)), first_address_(own_address_) {}

Result<> Keyring::hand_over(Storage& storage, const notes::ViewingKey& earlier,
                            const notes::ViewingKey& next) {
  auto wrapped = storage.get(kTable, {}).and_then([](const std::optional<Bytes>& row) {
    return row ? decode<std::vector<Bytes>>(*row) : std::vector<Bytes>();
  });
  PLEDGER_TRY(wrapped);
  const auto awaits = storage.get(kHandedOverTable, {});
  PLEDGER_TRY(awaits);
  if (*awaits) return fail("conflict", "the old wallet has not yet read the act that made its key");
  wrapped->push_back(wrap_key(earlier, next));
  return storage.apply_and_sync(
      {.tables = {{std::string(kTable), {{Bytes(), encode(*wrapped)}}},
                  {std::string(kHandedOverTable), {{Bytes(), Bytes{1}}}}}});
}

void Keyring::on_own_act() {
  awaits_own_act_ = false;
  store_.erase(kHandedOverTable, {});
}

bool Keyring::has_own_key(const SealView& seal) const {
  const notes::Member* member = member_in(seal);
  return member != nullptr && member->number_of(own_address_);
}

bool Keyring::is_replaced_in(const SealView& seal) const {
  return has_own_key(seal) && member_in(seal)->keys.address != own_address_;
}

Result<> Keyring::load() {
  const auto handed_over = store_.get(kHandedOverTable, {});
  PLEDGER_TRY(handed_over);
  awaits_own_act_ = handed_over->has_value();
  const auto wrapped = store_.get_as<std::vector<Bytes>>(kTable, {});
  PLEDGER_TRY(wrapped);
  return add_earlier(wrapped->value_or(std::vector<Bytes>{}));
}

bool Keyring::lacks_keys(const SealView& seal) const {
  const notes::Member* member = member_in(seal);
  // A recovery has lost the earlier keys, and the banks have admitted this one without them.
  if (member == nullptr) return keys_.size() > 1 && seal.registry().find(own_address_) != nullptr;
  return member->keys_at(0).address != first_address_ ||
         (member->key_number() >= own_number() &&
          member->keys_at(own_number()).address != own_address_);
}

Result<> Keyring::learn(const SealView& seal) {
  if (keys_.size() > 1) {
    return fail("not_a_member",
                "this wallet's store was carried over from a key that its own did not directly "
                "replace. Make the wallet again, with the store of the right key or with none");
  }
  PLEDGER_TRY(earlier_keys_of(seal.fields, seal.registry(), keys_.back()));
  const notes::Member& member = *seal.registry().find(own_address_);
  const std::vector<Bytes> wrapped =
      notes::wrapped_keys(seal.fields, member.id, member.number_of(own_address_).value());
  store_.put(kTable, {}, encode(wrapped));
  return add_earlier(wrapped);
}

const notes::Member* Keyring::member_in(const SealView& seal) const {
  if (searched_.owner_before(seal.members) || seal.members.owner_before(searched_)) {
    searched_ = seal.members;
    found_ = seal.registry().find(first_address_);
  }
  return found_;
}

Result<> Keyring::check(const notes::Member* member) const {
  const std::optional<notes::KeyNumber> number =
      member != nullptr ? member->number_of(own_address_) : std::nullopt;
  if (!number) return fail("not_a_member", "the consortium has not admitted this wallet's key");
  if (*number != member->key_number()) {
    return fail("locked", "this member has a new key; make a wallet from the new seed");
  }
  if (member->locked) return fail("locked", "this member is locked until it is given a new key");
  return {};
}

Result<> Keyring::add_earlier(std::span<const Bytes> wrapped) {
  return unwrap_keys(wrapped, keys_.back()).map([&](const notes::EarlierKeys& earlier) {
    for (const auto& [number, key] : earlier) keys_.insert(keys_.begin() + number, key);
    first_address_ = address_of(keys_.front());
    searched_.reset();
  });
}

}  // namespace pledger::wallet
