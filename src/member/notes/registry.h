// The consortium's members, as public fields and as a Merkle tree over them.
#pragma once

#include <boost/iterator/transform_iterator.hpp>
#include <memory>

#include "base/codec.h"
#include "ledger/fields.h"
#include "notes/keys.h"
#include "notes/names.h"

namespace pledger::notes {

using MemberId = uint32_t;   // From 0, in order of admission.
using KeyNumber = uint16_t;  // From 0, in the order in which a member had its keys.
using RegistryRoot = Digest<struct RegistryRootTag>;

inline constexpr size_t kRegistryDepth = 20;
inline constexpr size_t kMaxMembers = size_t{1} << kRegistryDepth;
// Before format 3 the tree had only this depth. Above it, a node with no members to its right is
// its own parent, so a registry that fits it has the same root in every format.
inline constexpr size_t kFirstRegistryDepth = 16;
// A member's record must fit the transcript with which it locks itself.
inline constexpr KeyNumber kMaxKeyNumber = 10;

// The contract whose fields hold the members, for all contracts to read. It is the one that every
// ledger is founded with.
const ledger::ContractId& registry_contract();

inline constexpr const char* kMembersField = "members";  // Item: encoded id. Value: encode_record.
// Items: every root that a proof may name. Value: the newest.
inline constexpr const char* kRegistriesField = "registries";
// From format 3, for those who keep an abridged registry. Item: the root after a record changed.
// Value: its Membership before. Each act that writes one drops the others.
inline constexpr const char* kFormerRecordsField = "former_records";

enum class Role : uint8_t { bank, exporter };
constexpr Role last_value(Role) { return Role::exporter; }
std::string_view to_string(Role role);
Result<Role> parse_role(std::string_view text);

struct Member {
  MemberId id = 0;
  std::string name;
  Role role{};
  bool suspended = false;
  PublicKeys keys;
  bool locked = false;                   // It can prove nothing until an act gives it a new key.
  bool retired = false;                  // A bank that has left, and only settles what is open.
  std::vector<PublicKeys> earlier_keys;  // By key number.
  bool operator==(const Member&) const = default;

  bool may_start_business() const { return !suspended && !retired; }
  KeyNumber key_number() const { return static_cast<KeyNumber>(earlier_keys.size()); }
  const PublicKeys& keys_at(KeyNumber number) const;  // Up to key_number().
  std::optional<KeyNumber> number_of(const Address& address) const;
};

// A record leaves out the fields after `keys` while they have their defaults. Those of format 1
// had no such fields, and so keep their bytes and the registry's root.
Bytes encode_record(const Member& member);
Result<Member> decode_record(ByteView bytes);

// The queries that write a member's record, and that make `root` the newest registry root while
// leaving earlier ones valid.
ledger::Query record_member(const Member& member);
void add_registry_root(ledger::Transcript& transcript, const RegistryRoot& root);

// Whether a transaction may pass between the two: one of them is a bank.
bool may_deal(const Member& one, const Member& other);

// A member's record with its siblings in the tree, from the leaves up.
struct Membership {
  Member member;
  std::array<RegistryRoot, kRegistryDepth> path;
};

RegistryRoot root_of(const Membership& membership);
void note_former_record(ledger::Transcript& transcript, const Membership& former,
                        const RegistryRoot& new_root);

// Members' records, in the order of their ids. Copies share them.
class Members {
  struct Record {
    const Member& operator()(const std::pair<MemberId, Member>& entry) const {
      return entry.second;
    }
  };

 public:
  size_t size() const { return by_id_.size(); }
  auto from(MemberId first) const {
    return boost::make_transform_iterator(by_id_.lower_bound(first), Record{});
  }
  auto begin() const { return from(0); }
  auto end() const { return boost::make_transform_iterator(by_id_.end(), Record{}); }
  const Member& at(MemberId id) const;  // It must be here.
  const Member& operator[](MemberId id) const { return at(id); }
  const Member* find(MemberId id) const { return by_id_.find(id); }
  // The records that are new or different.
  std::vector<const Member*> changed_since(const Members& earlier) const;

 private:
  friend class Registry;

  SharedMap<MemberId, Member> by_id_;
};

// Immutable, so any number of threads and wallets may share one. One that is made from another
// shares all that has not changed, and takes time only for the change.
class Registry {
 public:
  using Ptr = std::shared_ptr<const Registry>;

  Registry() = default;  // With no members.
  static Result<Registry> of(std::vector<Member> members);
  // With these records in place of those that have their ids, or after the last. Fails on ids that
  // are out of order or leave a gap, an unfit name, or a repeated name or key.
  Result<Registry> with(std::vector<Member> changed) const;

  // Takes microseconds for each member, unless `keep_in` has been at these fields. Fails before the
  // genesis.
  static Result<Ptr> read(const ledger::Fields& fields);
  // Reads the members of `fields`, which are those of `before` after `changes`, and keeps the
  // result in them.
  static Result<Ptr> keep_in(ledger::Fields& fields, const ledger::Fields& before = {},
                             std::span<const ledger::FieldChange> changes = {});
  // Whether a seal with these changes calls for a new Registry.
  static bool is_outdated_by(std::span<const ledger::FieldChange> changes);

  // Drops from these fields, which must be its own, all records but the banks' and one exporter's.
  // The result proves those under the same root, and `keep_in` keeps it so.
  Result<Ptr> abridge(ledger::Fields& fields, MemberId reader) const;
  bool is_abridged() const { return reader_.has_value(); }
  static bool is_abridged_in(const ledger::Fields& fields);
  // With the records that the next seal's changes replace, if they had been dropped.
  Registry recalling(std::span<const ledger::FieldChange> changes) const;

  const RegistryRoot& root() const { return root_; }
  const Members& members() const { return members_; }
  const Members& banks() const { return banks_; }
  // These three also count what has been dropped.
  size_t size() const { return size_; }
  size_t locked_count() const { return locked_count_; }
  size_t key_count() const { return key_count_; }  // Earlier keys too. It only rises.
  // Each returns null for a stranger. An address may be one that the member had before.
  const Member* find(MemberId id) const;
  const Member* find(std::string_view name) const;
  const Member* find(const Address& address) const;
  Membership membership(MemberId id) const;  // Of a member that exists.
  // Fails with `not_a_member` unless this is a member's present key.
  Result<Membership> membership(const SpendingKey& key) const;

 private:
  using Nodes = std::vector<std::pair<uint32_t, RegistryRoot>>;  // Of one level, by rising index.

  struct Abridgement;

  static Result<std::vector<Member>> records_in(std::span<const ledger::FieldChange> changes);
  static Result<Registry> read_abridged(const ledger::Fields& fields);
  void drop_from_indexes(const Member& member);
  Result<> add_to_indexes(const Member& member);
  RegistryRoot node_at(size_t level, uint32_t index) const;
  void set_leaves(Nodes changed);

  Members members_;
  Members banks_;
  std::optional<MemberId> reader_;
  uint32_t size_ = 0;
  uint32_t key_count_ = 0;
  uint32_t locked_count_ = 0;
  std::array<SharedMap<uint32_t, RegistryRoot>, kRegistryDepth> levels_;
  RegistryRoot root_;
  SharedMap<std::string, MemberId> by_name_;
  SharedMap<Address, MemberId> by_address_;
  SharedMap<crypto::ExchangeKey, MemberId> by_exchange_key_;
};

}  // namespace pledger::notes
