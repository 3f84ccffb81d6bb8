#include "store/ledger_remake.h"

#include <fmt/format.h>

#include "store/names.h"

namespace pledger::store {

std::optional<CodingRecord> find_coding_record(FileSystem& disk, const Archive& archive) {
  // Or a ledger that codes nothing would be read through in vain.
  if (const auto names = disk.list(kSegmentPrefix); !names || names->empty()) return {};
  const ledger::SealNumber first = archive.first();
  for (auto number = archive.last(); number >= std::max<ledger::SealNumber>(first, 1); --number) {
    const auto scan = archive.read(number, ledger::Part::scan).and_then([](const Bytes& file) {
      return ledger::read_header(file).and_then(
          [&](const ledger::SealHeader& header) { return ledger::read_scan(header, file); });
    });
    auto coded = scan ? ledger::coded_history_in(scan->changes) : std::nullopt;
    if (!coded) continue;
    if (coded->through + 1 < first) return {};
    return CodingRecord{number, std::move(*coded)};
  }
  return {};
}

Result<> LedgerRemake::absorb(const ledger::SealFiles& files) {
  if (!ledger_) {
    auto draft = NullifierStore::draft(disk_, sizes_.nullifiers);
    PLEDGER_TRY(draft);
    nullifiers_ = std::move(*draft);
    ledger_.emplace(id_, *nullifiers_);
  }
  const auto seal = ledger::read_seal(files);
  PLEDGER_TRY(seal);
  // Under another code than the ledger's, for which a validator would erase its disk.
  if (const auto absorbed = ledger_->absorb(*seal, filler_); !absorbed) {
    return fail("mismatched", absorbed.error().message);
  }
  if (ledger_->head().number + 1 == record_.seal) return finish();
  return nullifiers_->added_since_freeze() < sizes_.checkpoint_nullifiers ? Result<>{}
                                                                          : save_runs();
}

Result<> LedgerRemake::save_runs() {
  nullifiers_->freeze({});
  while (nullifiers_->needs_maintenance()) PLEDGER_TRY(nullifiers_->maintain());
  return {};
}

Result<> LedgerRemake::finish() {
  const ledger::Checkpoint checkpoint = ledger_->checkpoint();
  if (hash_of(checkpoint) != record_.coded.snapshot) {
    return fail("mismatched", fmt::format("seal {} records another state than the seals before it "
                                          "give",
                                          record_.seal));
  }
  PLEDGER_TRY(save_runs());
  return nullifiers_->publish(StoredLedger::state_of(id_, checkpoint));
}

}  // namespace pledger::store
