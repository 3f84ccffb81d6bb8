#include "archive/notes.h"

#include "base/files.h"
#include "discovery/discovery.h"
#include "store/checked_file.h"

namespace pledger::archive {
namespace {

constexpr const char* kNotesFile = "archive-notes";
constexpr const char* kKnownSetFile = "archive-validator-set";
constexpr uint8_t kNotesVersion = 1;

}  // namespace

Notes load_notes(const Config& config) {
  const Bytes bytes = read_file(config.data / kNotesFile).value_or(Bytes{});
  return decode_versioned<Notes>(kNotesVersion, store::without_checksum(bytes).value_or(ByteView{}))
      .value_or(Notes{});
}

Result<> save_notes(const Config& config, const Notes& notes) {
  return write_file(config.data / kNotesFile,
                    store::with_checksum(encode_versioned(kNotesVersion, notes)));
}

Result<> save_set(const Config& config, const ledger::ValidatorSet& set) {
  return discovery::save_set(set, config.data / kKnownSetFile);
}

Result<std::shared_ptr<Contents>> open_contents(const Config& config,
                                                const ledger::Charter& charter) {
  auto storage = bucket::open(config.storage);
  PLEDGER_TRY(storage);
  // Before the storage is listed, since the archive may be running.
  const Notes notes = load_notes(config);
  auto contents = Contents::open(to_string(config.storage), std::move(*storage),
                                 discovery::load_set(charter, config.data / kKnownSetFile));
  if (contents && notes.epoch == (*contents)->validators()->epoch())
    (*contents)->note_written(notes.archived);
  return contents;
}

}  // namespace pledger::archive
