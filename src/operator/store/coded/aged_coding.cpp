#include "store/coded/aged_coding.h"

#include "base/check.h"
#include "store/coded/catalogue.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr size_t kCodersAtOnce = 6;

ledger::CodedHistory ending_with(const Segment& segment) {
  return {segment.plan.index + 1, segment.plan.last, hash_of(segment)};
}

}  // namespace

// Each segment reaches the last disk last.
Result<AgedCoding> AgedCoding::resume(StoredLedger& stored, size_t validators, AgedShards shards) {
  FileSystem& disk = *shards.disks.back().disk;
  const auto indexes = list_numbers(disk, kSegmentPrefix);
  PLEDGER_TRY(indexes);
  const auto coded = indexes->empty() ? ledger::CodedHistory{}
                                      : load_segment(disk, indexes->back()).map(ending_with);
  PLEDGER_TRY(coded);
  return AgedCoding(stored, validators, std::move(shards), *coded);
}

AgedCoding::AgedCoding(StoredLedger& stored, size_t validators, AgedShards shards,
                       ledger::CodedHistory coded)
    : stored_(&stored),
      validators_(validators),
      shards_(std::move(shards)),
      committed_(std::move(coded)),
      started_(committed_),
      cutter_(shards_.sizes, committed_.through) {}

Result<> AgedCoding::advance(ledger::SealNumber last) {
  while (cutter_.due() || cutter_.measured() < last) {
    PLEDGER_TRY(cutter_.measure(stored_->archive(), last));
    if (const auto due = cutter_.due()) start(*due);
    if (coding_.size() == kCodersAtOnce) PLEDGER_TRY(commit_oldest());
  }
  return {};
}

void AgedCoding::start(ledger::SealNumber last) {
  auto code = [&archive = stored_->archive(), disks = shards_.disks,
               plan =
                   plan_after(started_, last, validators_, shards_.sizes.block_bytes)]() -> Coded {
    auto coder = SegmentCoder::start(archive, plan, disks);
    PLEDGER_TRY(coder);
    for (;;) {
      const Result<bool> is_done = (*coder)->step();
      PLEDGER_TRY(is_done);
      if (*is_done) return coder;
    }
  };
  coding_.push_back(std::async(std::launch::async, std::move(code)));
  started_ = {started_.segments + 1, last};
  cutter_.advance_to(last);
}

Result<> AgedCoding::commit_oldest() {
  const Coded coder = coding_.front().get();
  coding_.pop_front();
  PLEDGER_TRY(coder);
  Segment& segment = (*coder)->segment();
  segment.plan.previous = committed_.last;
  PLEDGER_TRY((*coder)->commit());
  committed_ = ending_with(segment);
  return stored_->archive().drop_through(std::min(committed_.through, stored_->unneeded_through()));
}

Result<> AgedCoding::finish(ledger::SealNumber last) {
  PLEDGER_TRY(advance(last));
  while (!coding_.empty()) PLEDGER_TRY(commit_oldest());
  if (committed_.segments == 0) return {};
  for (size_t holder = 0; holder < validators_; ++holder) {
    committed_.holdings.push_back({static_cast<ledger::HolderId>(holder)});
  }
  ledger::Ledger& ledger = stored_->ledger();
  while (ledger.head().number < last + ledger::kWindowSeals) PLEDGER_TRY(close_empty_seal());
  PLEDGER_CHECK(ledger.record(committed_));
  return close_empty_seal();
}

Result<> AgedCoding::close_empty_seal() {
  ledger::Ledger& ledger = stored_->ledger();
  return stored_->keep(ledger.seal({}, ledger.head().unix_time_ms, true).value().files);
}

}  // namespace pledger::store
