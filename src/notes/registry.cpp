#include "notes/registry.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "crypto/hash.h"
#include "proof/proof.h"

namespace pledger::notes {
namespace {

using Level = std::vector<RegistryRoot>;

RegistryRoot leaf_of(const Member& member) {
  const Bytes record = encode_record(member);
  crypto::Hasher hasher("member");
  hasher(record.data(), record.size());
  return {hasher.finish()};
}

RegistryRoot parent_of(const RegistryRoot& left, const RegistryRoot& right) {
  return crypto::hash<RegistryRoot>("member node", left, right);
}

// A subtree with no members is all zeros at every level.
RegistryRoot node_at(const Level& level, size_t index) {
  return index < level.size() ? level[index] : RegistryRoot{};
}

std::vector<Level> tree_over(const std::vector<Member>& members) {
  std::vector<Level> levels(kRegistryDepth + 1);
  for (const Member& member : members) levels[0].push_back(leaf_of(member));
  for (size_t depth = 0; depth < kRegistryDepth; ++depth) {
    const Level& below = levels[depth];
    for (size_t i = 0; i < below.size(); i += 2) {
      levels[depth + 1].push_back(parent_of(below[i], node_at(below, i + 1)));
    }
  }
  return levels;
}

template <class Map, class Key>
const Member* look_up(const Map& index, const Key& key, const std::vector<Member>& members) {
  const auto found = index.find(key);
  return found == index.end() ? nullptr : &members[found->second];
}

}  // namespace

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
  RegistryRoot node = leaf_of(membership.member);
  for (size_t depth = 0; depth < kRegistryDepth; ++depth) {
    const RegistryRoot& sibling = membership.path[depth];
    node =
        (membership.member.id >> depth & 1) ? parent_of(sibling, node) : parent_of(node, sibling);
  }
  return node;
}

Result<Registry> Registry::of(std::vector<Member> members) {
  if (members.empty() || members.size() > kMaxMembers) {
    return fail("bad_registry", fmt::format("a registry has 1 to {} members", kMaxMembers));
  }
  Registry registry;
  absl::flat_hash_set<crypto::ExchangeKey> exchange_keys;
  for (const Member& member : members) {
    PLEDGER_TRY(check_name(member.name));
    if (member.id != registry.by_name_.size()) {
      return fail("bad_registry", "members' ids must count from 0");
    }
    if (!registry.by_name_.emplace(member.name, member.id).second) {
      return fail("bad_registry", "two members are named " + member.name);
    }
    if (member.earlier_keys.size() > kMaxKeyNumber) {
      return fail("bad_registry",
                  fmt::format("a member can have at most {} new keys", kMaxKeyNumber));
    }
    for (KeyNumber number = 0; number <= member.key_number(); ++number) {
      const PublicKeys& keys = member.keys_at(number);
      if (!registry.by_address_.emplace(keys.address, member.id).second ||
          !exchange_keys.insert(keys.exchange).second) {
        return fail("bad_registry", member.name + " has another member's keys, or an earlier one");
      }
    }
  }
  registry.levels_ = tree_over(members);
  registry.members_ = std::move(members);
  return registry;
}

Result<Registry::Ptr> Registry::read(const ledger::Fields& fields) {
  const ledger::ContractId& contract = registry_contract();
  std::vector<Member> members;
  for (const ledger::FieldChange& entry : fields.entries(contract, kMembersField)) {
    Result<Member> member = decode_record(*entry.value);
    PLEDGER_TRY(member);
    members.push_back(std::move(*member));
  }
  std::ranges::sort(members, {}, &Member::id);
  Result<Registry> registry = of(std::move(members));
  PLEDGER_TRY(registry);
  if (decode<RegistryRoot>(fields.value(contract, kRegistriesField)) != registry->root()) {
    return fail("bad_registry", "the members on the ledger do not match its newest registry root");
  }
  return std::make_shared<const Registry>(std::move(*registry));
}

bool Registry::is_outdated_by(std::span<const ledger::FieldChange> changes) {
  return std::ranges::any_of(changes, [](const ledger::FieldChange& change) {
    return change.key.contract == registry_contract() && change.key.field == kMembersField;
  });
}

const Member* Registry::find(MemberId id) const {
  return id < members_.size() ? &members_[id] : nullptr;
}

const Member* Registry::find(std::string_view name) const {
  return look_up(by_name_, absl::string_view(name.data(), name.size()), members_);
}

const Member* Registry::find(const Address& address) const {
  return look_up(by_address_, address, members_);
}

Membership Registry::membership(MemberId id) const {
  Membership membership{members_.at(id)};
  for (size_t depth = 0; depth < kRegistryDepth; ++depth) {
    membership.path[depth] = node_at(levels_[depth], (id >> depth) ^ 1);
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
