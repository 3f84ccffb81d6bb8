#include "notes/registry.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "crypto/hash.h"
#include "proof/proof.h"

namespace pledger::notes {
namespace {

RegistryRoot leaf_of_member(const Member& member) {
  const Bytes record = encode_record(member);
  crypto::Hasher hasher("member");
  hasher(record.data(), record.size());
  return {hasher.finish()};
}

RegistryRoot parent_of(size_t level, uint32_t index, const RegistryRoot& node,
                       const RegistryRoot& sibling) {
  if (level >= kFirstRegistryDepth && index % 2 == 0 && sibling == RegistryRoot{}) return node;
  return index % 2 == 0 ? crypto::hash<RegistryRoot>("member node", node, sibling)
                        : crypto::hash<RegistryRoot>("member node", sibling, node);
}

Result<Registry::Ptr> if_newest(const ledger::Fields& fields, Registry::Ptr registry) {
  const ByteView newest = fields.value(registry_contract(), kRegistriesField);
  if (decode<RegistryRoot>(newest) == registry->root()) return registry;
  return fail("bad_registry", "the members on the ledger do not match its newest registry root");
}

Result<Registry::Ptr> shared_if_newest(const ledger::Fields& fields, Result<Registry> registry) {
  PLEDGER_TRY(registry);
  return if_newest(fields, std::make_shared<const Registry>(std::move(*registry)));
}

bool is_of_a_member(const ledger::FieldChange& change) {
  return change.key.contract == registry_contract() && change.key.field == kMembersField;
}

}  // namespace

Result<std::vector<Member>> Registry::records_in(std::span<const ledger::FieldChange> changes) {
  std::vector<Member> members;
  for (const ledger::FieldChange& change : changes) {
    if (!is_of_a_member(change)) continue;
    if (!change.value) return fail("bad_registry", "a member's record has been removed");
    Result<Member> member = decode_record(*change.value);
    PLEDGER_TRY(member);
    if (!change.key.item || decode<MemberId>(*change.key.item) != member->id) {
      return fail("bad_registry", "a member's record is not under its id");
    }
    members.push_back(std::move(*member));
  }
  std::ranges::sort(members, {}, &Member::id);
  return members;
}

const ledger::ContractId& registry_contract() {
  static const ledger::ContractId id = proof::contract_id("pool/1");
  return id;
}

std::string_view to_string(Role role) { return role == Role::bank ? "bank" : "exporter"; }

Result<Role> parse_role(std::string_view text) {
  for (const Role role : {Role::bank, Role::exporter}) {
    if (text == to_string(role)) return role;
  }
  return fail("bad_role", "a role is bank or exporter");
}

const PublicKeys& Member::keys_at(KeyNumber number) const {
  return number == key_number() ? keys : earlier_keys.at(number);
}

std::optional<KeyNumber> Member::number_of(const Address& address) const {
  for (KeyNumber number = 0; number <= key_number(); ++number) {
    if (keys_at(number).address == address) return number;
  }
  return std::nullopt;
}

Bytes encode_record(const Member& member) {
  if (member.locked || member.retired || !member.earlier_keys.empty()) return encode(member);
  return encode(member.id, member.name, member.role, member.suspended, member.keys);
}

Result<Member> decode_record(ByteView bytes) {
  return decode<Member>(bytes).or_else([&](const Error&) {
    Bytes whole = to_bytes(bytes);
    const Member plain;
    append_encoded(whole, plain.locked, plain.retired, plain.earlier_keys);
    return decode<Member>(whole);
  });
}

ledger::Query record_member(const Member& member) {
  return ledger::Insert{kMembersField, encode(member.id), encode_record(member)};
}

void add_registry_root(ledger::Transcript& transcript, const RegistryRoot& root) {
  transcript.emplace_back(ledger::Insert{kRegistriesField, encode(root)});
  transcript.emplace_back(ledger::Assign{kRegistriesField, encode(root)});
}

bool may_deal(const Member& one, const Member& other) {
  return one.id != other.id && (one.role == Role::bank || other.role == Role::bank);
}

RegistryRoot root_of(const Membership& membership) {
  RegistryRoot node = leaf_of_member(membership.member);
  for (size_t level = 0; level < kRegistryDepth; ++level) {
    node = parent_of(level, membership.member.id >> level, node, membership.path[level]);
  }
  return node;
}

const Member& Members::at(MemberId id) const {
  const Member* member = by_id_.find(id);
  if (member == nullptr) throw std::out_of_range("no member has this id");
  return *member;
}

Result<Registry> Registry::of(std::vector<Member> members) {
  return Registry().with(std::move(members));
}

Result<Registry> Registry::with(std::vector<Member> changed) const {
  Registry next = *this;
  for (const Member& member : changed) {
    if (const Member* before = find(member.id)) next.drop_from_indexes(*before);
  }
  Nodes leaves;
  for (Member& member : changed) {
    const MemberId id = member.id;
    if (id > next.size_ || (!leaves.empty() && id <= leaves.back().first)) {
      return fail("bad_registry", "members' ids must count from 0");
    }
    PLEDGER_TRY(next.add_to_indexes(member));
    next.size_ = std::max(next.size_, id + 1);
    leaves.emplace_back(id, leaf_of_member(member));
    next.members_.by_id_.put(id, std::move(member));
  }
  if (next.size_ == 0 || next.size_ > kMaxMembers) {
    return fail("bad_registry", fmt::format("a registry has 1 to {} members", kMaxMembers));
  }
  if (!leaves.empty()) next.set_leaves(std::move(leaves));
  return next;
}

void Registry::drop_from_indexes(const Member& member) {
  by_name_.erase(member.name);
  for (KeyNumber number = 0; number <= member.key_number(); ++number) {
    by_address_.erase(member.keys_at(number).address);
    by_exchange_key_.erase(member.keys_at(number).exchange);
  }
  banks_.by_id_.erase(member.id);
  key_count_ -= member.key_number() + 1;
  locked_count_ -= member.locked;
}

Result<> Registry::add_to_indexes(const Member& member) {
  PLEDGER_TRY(check_name(member.name));
  if (!by_name_.put(member.name, member.id)) {
    return fail("bad_registry", "two members are named " + member.name);
  }
  if (member.earlier_keys.size() > kMaxKeyNumber) {
    return fail("bad_registry",
                fmt::format("a member can have at most {} new keys", kMaxKeyNumber));
  }
  for (KeyNumber number = 0; number <= member.key_number(); ++number) {
    const PublicKeys& keys = member.keys_at(number);
    if (!by_address_.put(keys.address, member.id) ||
        !by_exchange_key_.put(keys.exchange, member.id)) {
      return fail("bad_registry", member.name + " has another member's keys, or an earlier one");
    }
  }
  if (member.role == Role::bank) banks_.by_id_.put(member.id, member);
  key_count_ += member.key_number() + 1;
  locked_count_ += member.locked;
  return {};
}

// A subtree with no members is all zeros at every level.
RegistryRoot Registry::node_at(size_t level, uint32_t index) const {
  const RegistryRoot* node = levels_[level].find(index);
  return node == nullptr ? RegistryRoot{} : *node;
}

void Registry::set_leaves(Nodes changed) {
  for (size_t level = 0; level < kRegistryDepth; ++level) {
    for (const auto& [index, node] : changed) levels_[level].put(index, node);
    Nodes above;
    for (const auto& [index, node] : changed) {
      if (!above.empty() && above.back().first == index / 2) continue;
      above.emplace_back(index / 2, parent_of(level, index, node, node_at(level, index ^ 1)));
    }
    changed = std::move(above);
  }
  PLEDGER_CHECK(changed.size() == 1);
  root_ = changed.front().second;
}

Result<Registry::Ptr> Registry::read(const ledger::Fields& fields) {
  auto kept =
      std::static_pointer_cast<const Registry>(fields.reading(registry_contract(), kMembersField));
  if (kept) return if_newest(fields, std::move(kept));
  if (is_abridged_in(fields)) return shared_if_newest(fields, read_abridged(fields));
  return shared_if_newest(
      fields, records_in(fields.entries(registry_contract(), kMembersField)).and_then(of));
}

Result<Registry::Ptr> Registry::keep_in(ledger::Fields& fields, const ledger::Fields& before,
                                        std::span<const ledger::FieldChange> changes) {
  const Result<Ptr> earlier = read(before);
  const auto abridgement_in = [](const ledger::Fields& some) {
    return as_text(some.value(registry_contract(), kMembersField));
  };
  const auto changed = [&](std::vector<Member> records) {
    return (*earlier)->recalling(changes).with(std::move(records));
  };
  const bool follows = earlier && abridgement_in(before) == abridgement_in(fields);
  Result<Ptr> registry =
      follows ? shared_if_newest(fields, records_in(changes).and_then(changed)) : read(fields);
  PLEDGER_TRY(registry);
  if (follows && (*registry)->reader_) return (*registry)->abridge(fields, *(*registry)->reader_);
  fields.keep_reading(registry_contract(), kMembersField, *registry);
  return registry;
}

bool Registry::is_outdated_by(std::span<const ledger::FieldChange> changes) {
  return std::ranges::any_of(changes, is_of_a_member);
}

std::vector<const Member*> Members::changed_since(const Members& earlier) const {
  std::vector<const Member*> changed;
  by_id_.for_each_change_since(earlier.by_id_, [&](MemberId, const Member* now) {
    if (now != nullptr) changed.push_back(now);
  });
  return changed;
}

const Member* Registry::find(MemberId id) const { return members_.by_id_.find(id); }

const Member* Registry::find(std::string_view name) const {
  const MemberId* id = by_name_.find(name);
  return id == nullptr ? nullptr : find(*id);
}

const Member* Registry::find(const Address& address) const {
  const MemberId* id = by_address_.find(address);
  return id == nullptr ? nullptr : find(*id);
}

Membership Registry::membership(MemberId id) const {
  Membership membership{members_.at(id)};
  for (size_t level = 0; level < kRegistryDepth; ++level) {
    membership.path[level] = node_at(level, (id >> level) ^ 1);
  }
  return membership;
}

Result<Membership> Registry::membership(const SpendingKey& key) const {
  const Address address = address_of(viewing_key(key));
  const Member* member = find(address);
  if (member == nullptr) return fail("not_a_member", "these keys are not those of any member");
  if (member->keys.address != address) {
    return fail("not_a_member", "the banks have given this member a new key in place of this one");
  }
  return membership(member->id);
}

}  // namespace pledger::notes
