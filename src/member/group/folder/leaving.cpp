// Makes the last member of a group a wallet on one machine.
#include "group/entries.h"
#include "group/folder/inquiries.h"
#include "group/folder/member_disk.h"
#include "group/folder/repair_file.h"
#include "service/folder/store_file.h"

namespace pledger::group {
namespace {

namespace fs = std::filesystem;

// Brings the store as far as the log goes, marks it as restored, and ends the membership.
Result<Applied> leave_group(const Source& source) {
  const fs::path& data = source.config.data;
  const auto member = MemberFile(data, source.seed).load();
  PLEDGER_TRY(member);
  const auto disk = source.open_disk();
  PLEDGER_TRY(disk);
  for (NodeId id = 0; id < kMembers; ++id) {
    if (id != member->self) PLEDGER_TRY(check_is_gone(member->roster, id));
  }
  // A member would take the mark of an earlier try for a backup's, and give up the store.
  const bool is_resumed = is_leaving(data);
  auto storage = is_resumed ? source.kind.open_main_as_it_is(source) : (*disk)->open_store();
  PLEDGER_TRY(storage);
  PLEDGER_TRY(write_file(data / kLeavingFile, {}));
  auto applied =
      apply_whole_log(**disk, **storage, member->roster.group, key_of_group(source.seed));
  if (!applied && applied.error().code == "no_store") PLEDGER_TRY(remove_tree(data / kLeavingFile));
  PLEDGER_TRY(applied);
  storage->reset();
  // The mark goes first, so that no crash leaves a wallet that trusts its old list of clerks.
  PLEDGER_TRY(source.kind.mark_as_restored(source));
  PLEDGER_TRY(remove_tree(service::sign_of_group(data)));
  PLEDGER_TRY(sync_folder_of(service::sign_of_group(data)));
  PLEDGER_TRY(remove_tree(data / service::kMemberFile));
  return applied;
}

}  // namespace

Result<std::optional<uint64_t>> go_alone(const fs::path& config_file,
                                         const service::Repair& restore, const Kind& kind) {
  const auto source = Source::open(config_file, kind);
  PLEDGER_TRY(source);
  const fs::path& data = source->config.data;
  if (!is_leaving(data) && service::check_is_alone(data)) return std::nullopt;
  const bool has_left = is_leaving(data) && !service::is_in_group(data);
  const auto applied = has_left
                           ? kind.open_main_as_it_is(*source).and_then(
                                 [](const auto& storage) { return Applied::load_any(*storage); })
                           : leave_group(*source);
  PLEDGER_TRY(applied);
  PLEDGER_TRY(remove_tree(data / kLogFolder));
  PLEDGER_TRY(remove_tree(data / kRepairFile));
  PLEDGER_TRY(remove_tree(data / kFormingFile));
  PLEDGER_TRY(kind.finish_leaving(*source, restore));
  PLEDGER_TRY(remove_tree(data / kLeavingFile));
  return applied->unix_time_ms;
}

bool is_leaving(const fs::path& data) {
  std::error_code missing;
  return fs::exists(data / kLeavingFile, missing);
}

}  // namespace pledger::group
