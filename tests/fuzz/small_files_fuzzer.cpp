// A host's sealed invitations, a group's repair file and the records of a consensus log. Each gets
// the input under a true key or checksum, and the first two also get it as the whole file.
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/temp_dir.h"
#include "group/entries.h"
#include "group/folder/member_file.h"
#include "group/folder/repair_file.h"
#include "host/invitations.h"
#include "store/identity.h"
#include "store/memory_file_system.h"
#include "store/order_log.h"

namespace pledger {
namespace {

const notes::Seed kSeed = notes::random_seed();

void read_invitations(const std::filesystem::path& folder, ByteView bytes) {
  const auto file = folder / host::kInvitationsFile;
  PLEDGER_CHECK(write_file(file, bytes) &&
                !host::Invitations(host::DataFolder(folder), kSeed).load());
  PLEDGER_CHECK(write_file(file, host::seal(kSeed, bytes)) &&
                host::SealedFile(file, kSeed).load().value() == to_bytes(bytes));
  std::ignore = host::Invitations(host::DataFolder(folder), kSeed).load();
}

void read_repair(const std::filesystem::path& folder, ByteView bytes) {
  const group::RepairFile reader(folder, kSeed);
  const auto file = folder / group::kRepairFile;
  PLEDGER_CHECK(write_file(file, bytes) && !reader.load());
  PLEDGER_CHECK(write_file(file, group::encrypt(group::key_of_group(kSeed), bytes)).has_value());
  // No command awaits it, so all but word of a restore has lapsed.
  if (const auto repair = reader.load().value_or(std::nullopt))
    PLEDGER_CHECK(repair->is_restore && !repair->ends_approvals);
}

// Two form feeds part the records.
void read_log(ByteView bytes) {
  const std::vector<std::string> texts = absl::StrSplit(std::string(as_text(bytes)), "\f\f");
  std::vector<ByteView> records;
  records.reserve(texts.size());
  for (const std::string& text : texts) records.push_back(as_bytes(text));
  store::MemoryFileSystem disk;
  PLEDGER_CHECK(store::init_disk(disk, {}) &&
                store::Log::open(disk, [](auto, auto) {}).value().write(records));
  order::Saved first;
  if (!store::OrderLog::open(disk, {}, 1 << 20, first)) return;
  order::Saved again;
  PLEDGER_CHECK(store::OrderLog::open(disk, {}, 1 << 20, again) && again == first);
}

}  // namespace
}  // namespace pledger

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  if (size == 0) return 0;
  spdlog::set_level(spdlog::level::off);
  static const TempDir kFolder;
  const ByteView bytes(data + 1, size - 1);
  if (data[0] == 'i') read_invitations(kFolder.path(), bytes);
  if (data[0] == 'r') read_repair(kFolder.path(), bytes);
  if (data[0] == 'l') read_log(bytes);
  return 0;
}
