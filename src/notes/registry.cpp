#include "notes/registry.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "crypto/hash.h"
#include "notes/ref.h"
#include "proof/proof.h"

namespace pledger::notes {
namespace {

using Level = std::vector<RegistryRoot>;

RegistryRoot leaf_of(const Member& member) { return crypto::hash<RegistryRoot>("member", member); }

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

Result<> check_name(std::string_view name) {
  // Names become folder names, and are typed by other members' clerks.
  if (name.size() <= kMaxNameBytes && normalise_ref(name) && !name.starts_with('.') &&
      !name.starts_with(' ') && !name.ends_with(' ') &&
      std::ranges::none_of(name, [](char c) { return c == '/' || absl::ascii_iscntrl(c); })) {
    return {};
  }
  return fail("bad_name", fmt::format("a member's name is 1 to {} bytes of text, with no slash, "
                                      "leading dot or surrounding spaces",
                                      kMaxNameBytes));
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
    if (!registry.by_address_.emplace(member.keys.address, member.id).second ||
        !exchange_keys.insert(member.keys.exchange).second) {
      return fail("bad_registry", member.name + " has another member's keys");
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
    Result<Member> member = decode<Member>(*entry.value);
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
  const Member* member = find(address_of(viewing_key(key)));
  if (member == nullptr) return fail("not_a_member", "these keys are not those of any member");
  return membership(member->id);
}

}  // namespace pledger::notes
