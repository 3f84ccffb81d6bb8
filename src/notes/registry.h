// The consortium's members, as public fields and as a Merkle tree over them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/codec.h"
#include "ledger/fields.h"
#include "notes/keys.h"

namespace pledger::notes {

using MemberId = uint32_t;  // From 0, in order of admission.
using RegistryRoot = Digest<struct RegistryRootTag>;

inline constexpr size_t kRegistryDepth = 16;
inline constexpr size_t kMaxMembers = size_t{1} << kRegistryDepth;
inline constexpr size_t kMaxNameBytes = 64;

// The contract whose fields hold the members, for all contracts to read. It is the one that every
// ledger is founded with.
const ledger::ContractId& registry_contract();

inline constexpr const char* kMembersField = "members";  // Item: encoded id. Value: encoded Member.
// Items: every root that a proof may name. Value: the newest.
inline constexpr const char* kRegistriesField = "registries";

enum class Role : uint8_t { bank, exporter };
constexpr Role last_value(Role) { return Role::exporter; }
std::string_view to_string(Role role);
Result<Role> parse_role(std::string_view text);
Result<> check_name(std::string_view name);

struct Member {
  MemberId id = 0;
  std::string name;
  Role role{};
  bool suspended = false;
  PublicKeys keys;
  bool operator==(const Member&) const = default;
};

// Whether a transaction may pass between the two: one of them is a bank.
bool may_deal(const Member& one, const Member& other);

// A member's record with its siblings in the tree, from the leaves up.
struct Membership {
  Member member;
  std::array<RegistryRoot, kRegistryDepth> path;
};

RegistryRoot root_of(const Membership& membership);

// Immutable, so any number of threads and wallets may share one.
class Registry {
 public:
  using Ptr = std::shared_ptr<const Registry>;

  // Fails on ids that do not count from 0, an unfit name, or a repeated name or key.
  static Result<Registry> of(std::vector<Member> members);
  // Takes some milliseconds. Fails before the genesis.
  static Result<Ptr> read(const ledger::Fields& fields);
  // Whether a seal with these changes calls for a new Registry.
  static bool is_outdated_by(std::span<const ledger::FieldChange> changes);

  const RegistryRoot& root() const { return levels_.back().front(); }
  const std::vector<Member>& members() const { return members_; }  // Indexed by id.
  // Each returns null for a stranger.
  const Member* find(MemberId id) const;
  const Member* find(std::string_view name) const;
  const Member* find(const Address& address) const;
  Membership membership(MemberId id) const;                     // Of a member that exists.
  Result<Membership> membership(const SpendingKey& key) const;  // Fails with `not_a_member`.

 private:
  Registry() = default;

  std::vector<Member> members_;
  std::vector<std::vector<RegistryRoot>> levels_;
  absl::flat_hash_map<std::string, MemberId> by_name_;
  absl::flat_hash_map<Address, MemberId> by_address_;
};

}  // namespace pledger::notes
