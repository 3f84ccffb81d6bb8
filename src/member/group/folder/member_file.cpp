#include "group/folder/member_file.h"

#include "base/files.h"
#include "crypto/hash.h"
#include "group/entries.h"
#include "service/folder/store_file.h"

namespace pledger::group {

bool Roster::merge(const Roster& other) {
  // The authority decides between two replacements of one seat that were made apart.
  const auto rank = [](const Seat& seat) {
    return std::tie(seat.replacements, seat.authority_pem);
  };
  if (other.group != group || other.seats.size() != kMembers) return false;
  bool has_changed = false;
  for (NodeId id = 0; id < kMembers; ++id) {
    if (rank(other.seats[id]) <= rank(seats[id])) continue;
    seats[id] = other.seats[id];
    has_changed = true;
  }
  return has_changed;
}

crypto::Key key_of_group(const notes::Seed& seed) {
  return crypto::Key(crypto::hash<crypto::KeyBytes>("pledger.wallet.group", seed.reveal()));
}

MemberFile::MemberFile(const std::filesystem::path& data, const notes::Seed& seed)
    : path_(data / service::kMemberFile), key_(key_of_group(seed)) {}

Result<Member> MemberFile::load() const {
  if (!service::is_in_group(path_.parent_path())) {
    return fail("not_a_group", "this wallet is not a member of a group");
  }
  return read_file(path_)
      .and_then([&](const Bytes& encrypted) { return decrypt(key_, encrypted); })
      .and_then(decode<Member>);
}

Result<> MemberFile::save(const Member& member) const {
  return write_file(path_, encrypt(key_, encode(member)), Access::owner_only);
}

}  // namespace pledger::group
