#include "archive/judged_ledger.h"

#include <spdlog/spdlog.h>

#include "ledger/system_fields.h"
#include "store/names.h"

namespace pledger::archive {

Result<> JudgedLedger::open_disk() try {
  judge_.reset();
  stored_.reset();
  const ledger::Charter& charter = rules_.genesis.charter;
  auto stored =
      store::StoredLedger::open(disk_, id_of(charter), sizes_, ledger::filler_rule_of(charter));
  PLEDGER_TRY(stored);
  stored_ = std::move(*stored);
  const bool is_whole = stored_->damaged_recent_seals().empty() &&
                        ledger().head().number == stored_->archive().last();
  return is_whole ? Result<>{} : store::damaged("a seal that the archive has judged");
} catch (const store::NullifiersUnreadable& error) {
  return fail(store::kDamaged, error.what());
}

Result<> JudgedLedger::open() {
  Result<> opened = open_disk();
  if (opened || opened.error().code != store::kDamaged) return opened;
  spdlog::warn("{}; making the ledger's state again from the archive", opened.error().message);
  return start_again();
}

// The checkpoint goes first, so that a crash leaves nothing that passes for whole.
Result<> JudgedLedger::start_again() {
  judge_.reset();
  stored_.reset();
  PLEDGER_TRY(store::remove_all(disk_, store::kCheckpointName));
  PLEDGER_TRY(store::remove_all(disk_, ""));
  return open_disk();
}

bool JudgedLedger::has(const ledger::SealHeader& header) const {
  return header == ledger().head() || stored_->archive().header(header.number) == header;
}

Result<> JudgedLedger::judge(const ledger::SealFiles& files) try {
  if (!judge_) {
    judge_.emplace(rules_.genesis, stored_->ledger(), rules_.verifier, rules_.check_acts,
                   [](const auto&, size_t) { return std::string(); });
  }
  const Result<> sound = judge_->check(files).and_then([&] { return judge_->await_proofs(); });
  if (sound) return stored_->keep(files);
  return fail(sound.error().code == ledger::kNeedsUpgrade ? ledger::kNeedsUpgrade : kUnsoundSeal,
              sound.error().message);
} catch (const store::NullifiersUnreadable& error) {
  PLEDGER_TRY(start_again());
  return fail(store::kDamaged, error.what());
}

Result<> JudgedLedger::absorb(const ledger::SealFiles& files) try {
  judge_.reset();
  PLEDGER_TRY(ledger::read_seal(files).and_then([&](const ledger::Seal& seal) {
    return stored_->ledger().absorb(seal, ledger::filler_rule_of(rules_.genesis.charter));
  }));
  return stored_->keep(files);
} catch (const store::NullifiersUnreadable& error) {
  PLEDGER_TRY(start_again());
  return fail(store::kDamaged, error.what());
}

// One step of merging at a time keeps the archive's lag short, unless the merges fall behind.
Result<> JudgedLedger::maintain(ledger::SealNumber archived) try {
  if (stored_->needs_maintenance()) PLEDGER_TRY(stored_->maintain());
  while (stored_->checkpoint_awaits() || stored_->overloaded()) PLEDGER_TRY(stored_->maintain());
  return stored_->archive().drop_through(
      std::min(archived, ledger::before_window(stored_->saved_seal())));
} catch (const store::NullifiersUnreadable& error) {
  PLEDGER_TRY(start_again());
  return fail(store::kDamaged, error.what());
}

}  // namespace pledger::archive
