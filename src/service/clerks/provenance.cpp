#include "service/clerks/provenance.h"

#include "base/files.h"

namespace pledger::service {
namespace {

constexpr const char* kProvenanceTable = "provenance.1";
constexpr uint8_t kFileVersion = 1;

const Bytes kProvenanceKey = {0};

Result<Provenance> from_row(const std::optional<Bytes>& row) {
  return row ? decode<Provenance>(*row) : Provenance();
}

std::filesystem::path generation_file(const std::filesystem::path& data) {
  return (data / "").parent_path().concat(".generation");
}

Result<uint64_t> load_generation(const std::filesystem::path& file) {
  if (std::error_code missing; !std::filesystem::exists(file, missing)) return 0;
  return read_file(file).and_then(
      [](const Bytes& bytes) { return decode_versioned<uint64_t>(kFileVersion, bytes); });
}

}  // namespace

Result<Provenance> Provenance::load(wallet::Storage& storage) {
  return storage.get(kProvenanceTable, kProvenanceKey).and_then(from_row);
}

Result<Provenance> Provenance::load(const wallet::Store& store) {
  return store.get(kProvenanceTable, kProvenanceKey).and_then(from_row);
}

Result<> Provenance::save(wallet::Storage& storage) const {
  return storage.apply_and_sync(
      {.tables = {{kProvenanceTable, {{kProvenanceKey, encode(*this)}}}}});
}

void Provenance::save(wallet::Store& store) const {
  store.put(kProvenanceTable, kProvenanceKey, encode(*this));
}

Result<> check_generation_is_readable(const std::filesystem::path& data) {
  const std::filesystem::path file = generation_file(data);
  const Result<uint64_t> generation = load_generation(file);
  if (generation) return {};
  return fail(generation.error().code, file.string() + ": " + generation.error().message +
                                           ". If no later release wrote it, remove it and run "
                                           "`pledger wallet reset-admin --restored`");
}

uint64_t read_generation(const std::filesystem::path& data) {
  return load_generation(generation_file(data)).value_or(0);
}

Result<> write_generation(const std::filesystem::path& data, uint64_t generation) {
  return write_file(generation_file(data), encode_versioned(kFileVersion, generation));
}

}  // namespace pledger::service
