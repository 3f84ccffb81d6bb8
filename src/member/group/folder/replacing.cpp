// Gives a lost member's seat to a new machine.
#include <fmt/format.h>

#include "group/folder/inquiries.h"

namespace pledger::group {

Result<Replaced> replace(const std::filesystem::path& config_file, NodeId id,
                         const NewMember& member, const Kind& kind, Loss loss) {
  const auto source = Source::open(config_file, kind);
  PLEDGER_TRY(source);
  const MemberFile file(source->config.data, source->seed);
  auto survivor = file.load();
  PLEDGER_TRY(survivor);
  if (id >= kMembers || id == survivor->self) {
    return fail("bad_member", fmt::format("the members are 0, 1 and 2, and this is member {}: name "
                                          "another",
                                          survivor->self));
  }
  PLEDGER_TRY(check_is_free(member.folder));
  Roster& roster = survivor->roster;
  PLEDGER_TRY(check_is_gone(roster, id));
  PLEDGER_TRY(check_two_are_left(*source, *survivor, id, loss));
  const net::Identity authority = fill_seat(roster, id, member.address);
  ++roster.seats[id].replacements;
  PLEDGER_TRY(check_addresses(roster, kind.ports()));
  PLEDGER_TRY(write_folder(*source, member, {id, authority, roster}));
  PLEDGER_TRY(write_login(*source, source->folder, *survivor));
  PLEDGER_TRY(file.save(*survivor));
  const auto certificate = read_text_file(source->config.certificate);
  const auto called = kind.address_for_clients(*source, roster.seats[id]);
  return Replaced{certificate && called && net::names_host(*certificate, called->host)};
}

}  // namespace pledger::group
