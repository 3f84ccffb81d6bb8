#include "audit/audit.h"

#include <fmt/format.h>

#include "audit/finality.h"
#include "chain/reader.h"
#include "store/attester_log.h"
#include "store/stored_ledger.h"

namespace pledger::audit {
namespace {

using ledger::SealNumber;

class Auditor {
 public:
  Auditor(const ledger::Genesis& genesis, std::span<const Copy> copies,
          const proof::Verifier& verifier, const ledger::ActCheck& check_acts,
          store::NullifierStore& nullifiers)
      : genesis_(genesis),
        nullifiers_(nullifiers),
        ledger_(id_of(genesis.charter), nullifiers),
        judge_(genesis, ledger_, verifier, check_acts,
               std::bind_front(&Auditor::name_attesters, this, copies)) {}

  Result<> check(const ledger::SealFiles& files) {
    PLEDGER_TRY(judge_.check(files));
    return spill_nullifiers();
  }

  const ledger::SealHeader& head() const { return ledger_.head(); }
  const ledger::ValidatorSet& validators() const { return judge_.validators(); }

  Result<Report> finish() {
    PLEDGER_TRY(judge_.await_proofs());
    Report report{judge_.counts()};
    report.seals = ledger_.head().number;
    report.digest = ledger_.head_hash();
    report.coded_segments = ledger::coded_history_of(ledger_.sealed_fields()).segments;
    return report;
  }

 private:
  // Each folder has only its own validator's word for it.
  std::string name_attesters(std::span<const Copy> copies, const ledger::SealHeader& seal,
                             size_t row) const {
    const auto set =
        advanced(ledger::ValidatorSet::of_founders(genesis_.charter), ledger_.sealed_fields());
    std::string text;
    for (const Copy& copy : copies) {
      std::vector<std::string_view> names;
      for (const ledger::ValidatorId id : store::attesters_of(*copy.disk, seal, row)) {
        if (id < set->ever().size()) names.push_back(set->ever()[id].info.name);
      }
      if (names.empty()) continue;
      text += fmt::format("; {} says that {} attested it", copy.name, fmt::join(names, " and "));
    }
    return text;
  }

  Result<> spill_nullifiers() {
    if (nullifiers_.added_since_freeze() >= store::NullifierStore::kBulkEntries)
      nullifiers_.freeze({});
    while (nullifiers_.needs_maintenance()) PLEDGER_TRY(nullifiers_.maintain());
    return {};
  }

  const ledger::Genesis& genesis_;
  store::NullifierStore& nullifiers_;
  ledger::Ledger ledger_;
  Judge judge_;
};

}  // namespace

Result<Report> audit(const ledger::Genesis& genesis, std::span<const Copy> copies,
                     const proof::Verifier& verifier, const ledger::ActCheck& check_acts,
                     store::FileSystem& scratch, const Progress& progress,
                     const FetchSeals& fetch) try {
  auto finality = Finality::open(copies);
  PLEDGER_TRY(finality);
  auto sources = Sources::open(copies, fetch);
  PLEDGER_TRY(sources);
  const auto nullifiers = store::NullifierStore::open(scratch);
  PLEDGER_TRY(nullifiers);

  Auditor auditor(genesis, copies, verifier, check_acts, **nullifiers);
  const SealNumber total = std::ranges::max(sources->lengths());
  for (SealNumber number = 1; number <= total; ++number) {
    const Result<> sound =
        sources->read(number)
            .and_then([&](const auto& files) { return auditor.check(files); })
            .and_then([&] { return finality->check(auditor.head(), auditor.validators()); });
    if (!sound) PLEDGER_TRY(finality->check_no_fork(*sources, auditor.validators(), number));
    PLEDGER_TRY(sound);
    if (progress) progress(number, total);
  }
  PLEDGER_TRY(finality->check_no_fork(*sources, auditor.validators(), std::nullopt));
  auto report = auditor.finish();
  PLEDGER_TRY(report);
  report->certified = finality->newest();
  report->seals_in_copy = sources->lengths();
  for (const Copy& copy : copies) {
    report->shards_lacking_in_copy.push_back(
        store::count_lacking_shards(*copy.disk, report->coded_segments));
  }
  return report;
} catch (const store::NullifiersUnreadable& error) {
  return fail(store::kIoError, error.what());
}

Result<Report> audit(const ledger::Genesis& genesis, const std::shared_ptr<chain::Source>& source,
                     const proof::Verifier& verifier, const ledger::ActCheck& check_acts,
                     store::FileSystem& scratch, const Progress& progress) try {
  const auto newest = source->newest();
  PLEDGER_TRY(newest);
  if (*newest == 0) return fail(store::kNotFound, source->name() + " has no certified seal");
  const auto updates = source->updates();
  PLEDGER_TRY(updates);
  const ledger::SharedSet set =
      advanced(ledger::ValidatorSet::of_founders(genesis.charter), *updates);
  const auto nullifiers = store::NullifierStore::open(scratch);
  PLEDGER_TRY(nullifiers);

  Auditor auditor(genesis, {}, verifier, check_acts, **nullifiers);
  ledger::SealVote certified;
  for (chain::Reader reader(1, std::nullopt); certified.number < *newest;) {
    const auto run = reader.read(*set, {source});
    if (!run || run->seals.empty()) {
      return fail(store::kDamaged,
                  fmt::format("{} gives no certified seal {}{}", source->name(), reader.next(),
                              run ? "" : ": " + run.error().message));
    }
    for (const ledger::SealFiles& files : run->seals) PLEDGER_TRY(auditor.check(files));
    if (run->certificate) certified = run->certificate->seal;
    if (progress) progress(auditor.head().number, *newest);
  }
  if (const auto beyond = source->headers(certified.number + 1, 1); !beyond) {
    return fail(store::kDamaged,
                fmt::format("{} does not show that it ends at seal {}: {}", source->name(),
                            certified.number, beyond.error().message));
  }
  return auditor.finish().map([&](Report report) {
    report.certified = certified;
    return report;
  });
} catch (const store::NullifiersUnreadable& error) {
  return fail(store::kIoError, error.what());
}

}  // namespace pledger::audit
