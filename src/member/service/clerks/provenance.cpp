#include "service/clerks/provenance.h"

#include "base/check.h"
#include "base/files.h"

namespace pledger::service {
namespace {

constexpr const char* kProvenanceTable = "provenance.1";
constexpr uint8_t kFileVersion = 1;

const Bytes kProvenanceKey = {0};
const Bytes kSuccessionKey = {1};  // Stores of release 0.4 and earlier lack this row and the next.
const Bytes kClearedAtKey = {2};
const Bytes kSuspectsKey = {3};  // Those of release 0.5 lack this one and the next too.
const Bytes kBeginningKey = {4};

// All that such a store finds while it first catches up counts as the party's past.
constexpr ledger::Position kUndated = UINT64_MAX;

struct FirstRow {
  uint64_t generation = 0;
  Provenance::Stage stage = Provenance::Stage::current;
  bool has_new_administrator = false;
  bool has_place = false;  // Those releases set it on meeting another copy.
};

Bytes first_row_of(const Provenance& whole) {
  return encode(
      FirstRow{whole.generation, whole.stage, whole.has_new_administrator, whole.has_place});
}

struct Beginning {
  std::optional<ledger::Position> from_seed_at{};
  bool is_on_trial = false;
};

Bytes beginning_of(const Provenance& whole) {
  return encode(Beginning{whole.from_seed_at, whole.is_on_trial});
}

// A store of release 0.5 that has run, and has found no past, knows that it is the first copy.
Beginning implied_beginning(const FirstRow& first, const Succession& succession) {
  const bool has_run = first.generation > 1 || !first.has_new_administrator;
  const bool is_first = has_run && succession.step == Succession::Step::settled;
  if (first.has_place || succession.is_inherited || is_first) return {};
  return {.from_seed_at = succession.issued_at};
}

template <class Row>
Result<Row> row_or(auto& store, const Bytes& key, const Row& absent) {
  return store.get(kProvenanceTable, key).and_then([&](const std::optional<Bytes>& row) {
    return row ? decode<Row>(*row) : absent;
  });
}

Result<Provenance> provenance_in(auto& store) {
  using enum Succession::Step;
  const Result<FirstRow> first = row_or(store, kProvenanceKey, FirstRow());
  PLEDGER_TRY(first);
  const Succession implied{
      .step = first->stage == Provenance::Stage::current ? settled : undeclared,
      .is_inherited = first->generation > 0,
      .has_met_other_copy = first->has_place};
  const auto cleared_at = row_or(store, kClearedAtKey, ledger::Position{0});
  PLEDGER_TRY(cleared_at);
  const auto declared = store.get(kProvenanceTable, kSuccessionKey);
  PLEDGER_TRY(declared);
  const auto suspects = row_or(store, kSuspectsKey, first->has_place && !*declared);
  PLEDGER_TRY(suspects);
  const auto succession = row_or(store, kSuccessionKey, implied);
  PLEDGER_TRY(succession);
  const auto beginning = row_or(store, kBeginningKey, implied_beginning(*first, *succession));
  PLEDGER_TRY(beginning);
  return Provenance{first->generation,
                    first->stage,
                    first->has_new_administrator,
                    first->has_place,
                    *succession,
                    *cleared_at,
                    *suspects,
                    beginning->from_seed_at,
                    beginning->is_on_trial};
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

Result<Provenance> Provenance::load(wallet::Storage& storage) { return provenance_in(storage); }

Result<Provenance> Provenance::load(const wallet::Store& store) { return provenance_in(store); }

Result<> Provenance::save(wallet::Storage& storage) const {
  return storage.apply_and_sync({.tables = {{kProvenanceTable,
                                             {{kProvenanceKey, first_row_of(*this)},
                                              {kSuccessionKey, encode(succession)},
                                              {kClearedAtKey, encode(cleared_at)},
                                              {kSuspectsKey, encode(suspects_strangers)},
                                              {kBeginningKey, beginning_of(*this)}}}}});
}

void Provenance::save(wallet::Store& store) const {
  store.put(kProvenanceTable, kProvenanceKey, first_row_of(*this));
  store.put(kProvenanceTable, kSuccessionKey, encode(succession));
  store.put(kProvenanceTable, kClearedAtKey, encode(cleared_at));
  store.put(kProvenanceTable, kSuspectsKey, encode(suspects_strangers));
  store.put(kProvenanceTable, kBeginningKey, beginning_of(*this));
}

void Provenance::note_new_store(const Repair& repair) {
  from_seed_at = repair.issued_at.value_or(kUndated);
}

void Provenance::note(const Repair& repair) {
  PLEDGER_CHECK(repair.is_restore || !repair.new_copy);
  if (repair.is_restore) stage = Stage::put_back;
  has_new_administrator = true;
  succession.issued_at = repair.issued_at.value_or(0);
  // No clerk has changed such a store since its restore, so it has no other credentials.
  if (succession.step == Succession::Step::undeclared) cleared_at = succession.issued_at;
  if (!repair.new_copy) return;
  succession.copy = *repair.new_copy;
  has_place = succession.is_new_copy = true;
  from_seed_at.reset();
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
