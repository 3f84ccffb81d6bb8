// The file in a wallet's data that makes it a member of a group. It is encrypted, since it holds
// the key by which the other members know this one.
#pragma once

#include <filesystem>

#include "group/types.h"
#include "net/address.h"
#include "net/identity.h"
#include "notes/keys.h"

namespace pledger::group {

inline constexpr unsigned kPortsOfMember = 2;  // One for clerks, and the next for other members.
inline constexpr unsigned kPortsOfHost = 3;    // A host has its metrics between those.

// A new machine takes over a dead one's seat, and its id, as a member with an empty disk.
struct Seat {
  uint32_t replacements = 0;
  net::Address address;       // Where clerks reach it.
  std::string authority_pem;  // New with each machine, so that a replaced one stays out.

  net::Address peer(unsigned ports = kPortsOfMember) const { return address.plus(ports - 1); }
};

struct Roster {
  GroupId group;
  std::vector<Seat> seats;  // By member.

  // Takes each seat that is newer in `other`, and returns whether there was one.
  bool merge(const Roster& other);
};

inline constexpr const char* kRosterPath = "/groupz/roster";

struct Member {
  NodeId self = 0;
  net::Identity authority;
  Roster roster;
};

crypto::Key key_of_group(const notes::Seed& seed);

class MemberFile {
 public:
  MemberFile(const std::filesystem::path& data, const notes::Seed& seed);

  // Fails with `not_a_group` if there is none.
  Result<Member> load() const;
  Result<> save(const Member& member) const;

 private:
  std::filesystem::path path_;
  crypto::Key key_;
};

}  // namespace pledger::group
