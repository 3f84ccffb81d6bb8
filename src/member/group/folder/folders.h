// What an operator does to a group: form it, replace a member, and let one member go on alone.
#pragma once

#include "group/folder/member_file.h"
#include "service/clerks/repair.h"

namespace pledger::group {

// What the commands must know about what a group runs. source.h has it.
class Kind;
const Kind& wallets();

struct NewMember {
  net::Address address;
  std::filesystem::path folder;  // To be moved to its machine.
};

struct NewGroup {
  net::Address first;  // Where the others reach the wallet that exists.
  std::array<NewMember, kMembers - 1> others;
  // If this is not empty, the group gets a new authority, and a certificate for these hosts and the
  // members' own.
  std::vector<std::string> hosts;
};

// Makes a stopped wallet member 0, and writes the other two folders with all that it holds.
// If it is interrupted, a second call begins afresh.
Result<> form(const std::filesystem::path& config_file, const NewGroup& group,
              const Kind& kind = wallets());
// Whether it was interrupted once the wallet was a member. That may lack the certificate that the
// others have.
bool is_forming(const std::filesystem::path& data);

struct Replaced {
  // Otherwise it serves the group, but a client that calls it directly refuses its certificate.
  bool is_host_certified = false;
};

// Of the side stores that only the replaced member may hold.
enum class Loss : uint8_t { refused, accepted };

// Writes a folder for a new machine in seat `id`, unless the old one answers. The member of
// `config_file`, which may be running, then shuts the old machine out and tells the third member.
Result<Replaced> replace(const std::filesystem::path& config_file, NodeId id,
                         const NewMember& member, const Kind& kind = wallets(),
                         Loss loss = Loss::refused);

enum class Repaired : uint8_t {
  made,
  waiting,  // Only word of a restore waits. The next leader makes it before it serves.
  unknown,  // The group failed just as the leader had it.
};

// As `reset-admin` and `end-approvals` on one machine, but the member must be running, and the
// leader makes the change. A restore may also be declared on a stopped member. After `stopped` or
// `no_leader` the change is never made.
Result<Repaired> reset_administrator(const std::filesystem::path& config_file,
                                     service::Repair occasion);
Result<Repaired> end_approvals(const std::filesystem::path& config_file);

// Makes a stopped member a wallet on one machine. It counts as restored, since the other two may
// have committed more. Returns when the newest change that it holds was made, or 0.
// It refuses while another member runs. If it is interrupted, a second call finishes the job.
// For a wallet that is on one machine already, it does nothing and returns nothing.
Result<std::optional<uint64_t>> go_alone(const std::filesystem::path& config_file,
                                         const service::Repair& restore,
                                         const Kind& kind = wallets());
// Whether that is yet to be done. The store may hold what the group never committed.
bool is_leaving(const std::filesystem::path& data);

}  // namespace pledger::group
