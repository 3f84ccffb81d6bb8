// The part of the registry that an exporter keeps. See journal/cheap-acts.md.
#include <map>

#include "base/check.h"
#include "notes/registry.h"

namespace pledger::notes {

// It stands in the members' field, as its value, for the records that are left out.
struct Registry::Abridgement {
  struct Node {
    uint8_t level = 0;
    uint32_t index = 0;
    RegistryRoot hash;
  };

  MemberId reader = 0;
  uint32_t size = 0;
  uint32_t key_count = 0;
  uint32_t locked_count = 0;
  std::vector<Node> siblings;  // Of the records that are kept, and of the next member's place.
};

void note_former_record(ledger::Transcript& transcript, const Membership& former,
                        const RegistryRoot& new_root) {
  transcript.emplace_back(ledger::Insert{kFormerRecordsField, encode(new_root), encode(former)});
}

bool Registry::is_abridged_in(const ledger::Fields& fields) {
  return !fields.value(registry_contract(), kMembersField).empty();
}

Result<Registry::Ptr> Registry::abridge(ledger::Fields& fields, MemberId reader) const {
  std::map<std::pair<uint8_t, uint32_t>, RegistryRoot> siblings;
  std::vector<MemberId> kept{size_};
  for (const Member& member : members_) {
    if (member.role == Role::bank || member.id == reader) {
      kept.push_back(member.id);
    } else {
      fields.apply({{registry_contract(), kMembersField, encode(member.id)}, std::nullopt});
    }
  }
  for (const MemberId id : kept) {
    for (uint8_t level = 0; level < kRegistryDepth; ++level) {
      const uint32_t index = (id >> level) ^ 1;
      if (const RegistryRoot* node = levels_[level].find(index)) siblings[{level, index}] = *node;
    }
  }
  Abridgement rest{reader, size_, key_count_, locked_count_};
  for (const auto& [place, hash] : siblings)
    rest.siblings.push_back({place.first, place.second, hash});
  fields.apply({{registry_contract(), kMembersField}, encode(rest)});
  return keep_in(fields);
}

Result<Registry> Registry::read_abridged(const ledger::Fields& fields) {
  const auto rest = decode<Abridgement>(fields.value(registry_contract(), kMembersField));
  PLEDGER_TRY(rest);
  Registry registry;
  for (const auto& [level, index, hash] : rest->siblings) {
    if (level < kRegistryDepth) registry.levels_[level].put(index, hash);
  }
  const auto entries = fields.entries(registry_contract(), kMembersField);
  auto records = records_in(std::span(entries).subspan(1));
  PLEDGER_TRY(records);
  registry.size_ = rest->size;
  registry.reader_ = rest->reader;
  return registry.with(std::move(*records)).map([&](Registry whole) {
    whole.key_count_ = rest->key_count;
    whole.locked_count_ = rest->locked_count;
    return whole;
  });
}

// A later change of the same seal has a path that differs from ours only above the records that the
// seal changes, and those nodes are hashed again anyway.
Registry Registry::recalling(std::span<const ledger::FieldChange> changes) const {
  std::vector<Membership> formers;
  for (const auto& [key, value] : changes) {
    if (key.contract != registry_contract() || key.field != kFormerRecordsField || !value) continue;
    if (auto former = decode<Membership>(*value)) formers.push_back(std::move(*former));
  }
  std::ranges::partition(formers, [&](const Membership& one) { return root_of(one) == root_; });
  Registry wider = *this;
  for (const auto& [member, path] : formers) {
    if (member.id >= size_ || wider.find(member.id) != nullptr || !wider.add_to_indexes(member))
      continue;
    wider.members_.by_id_.put(member.id, member);
    for (size_t level = 0; level < kRegistryDepth; ++level) {
      const uint32_t index = (member.id >> level) ^ 1;
      if (wider.levels_[level].find(index) == nullptr) wider.levels_[level].put(index, path[level]);
    }
  }
  wider.key_count_ = key_count_;
  wider.locked_count_ = locked_count_;
  return wider;
}

}  // namespace pledger::notes
