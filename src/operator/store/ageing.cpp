#include "store/ageing.h"

#include <fmt/format.h>

#include <deque>
#include <future>

#include "store/checked_file.h"
#include "store/names.h"
#include "store/spent_audit.h"
#include "store/stored_ledger.h"

namespace pledger::store {
namespace {

using ledger::SealNumber;

constexpr size_t kFillersAhead = 8;
constexpr double kSpentBytesPerRow = 200;  // Of six nullifiers.
constexpr size_t kAgedSegments = 32;
constexpr uint64_t kBytesAwaitingCoding = uint64_t{4} << 30;
constexpr Sizes kBulkSizes{.checkpoint_nullifiers = NullifierStore::kBulkEntries};
constexpr std::array kHistoryPrefixes{kSealsPrefix,    kRepairPrefix, kIndexPrefix,   kRunPrefix,
                                      kCheckpointName, kSnapshotName, kSpentAuditName};

double seal_bytes_of(uint64_t rows, ledger::Format format) {
  constexpr double kOverheadBytes = 5;
  return rows * (ledger::row_size<ledger::ScanRow>(format) +
                 ledger::row_size<ledger::DetailRow>(format) + kOverheadBytes);
}

class Ager {
 public:
  Ager(StoredLedger& stored, const ledger::LedgerId& id, uint64_t founding_rows, uint64_t notes,
       const FillerOwners& owners, ledger::Format format, std::optional<AgedCoding> coding)
      : stored_(stored),
        id_(id),
        founding_rows_(founding_rows),
        notes_(notes),
        owners_(owners),
        format_(format),
        coding_(std::move(coding)),
        frontier_(stored.ledger().checkpoint().frontier) {}

  Result<> run(const AgeingProgress& progress) {
    const ledger::SealHeader& head = stored_.ledger().head();
    if (!is_on_the_way(head)) {
      return fail("not_fresh", "this ledger has other history; age an empty folder");
    }
    const SealNumber last = 1 + filler_seals(notes_);
    std::deque<std::future<Filler>> coming;
    for (SealNumber next = head.number + 1; head.number < last; coming.pop_front()) {
      for (; coming.size() < kFillersAhead && next <= last; ++next) {
        coming.push_back(std::async(std::launch::async, [this, next] { return make(next); }));
      }
      PLEDGER_TRY(append(coming.front().get()));
      PLEDGER_TRY(maintain_in_background());
      if (coding_) PLEDGER_TRY(coding_->advance(head.number));
      if (progress) progress(filler_rows_to(notes_, head.number) * ledger::kNotesPerTx);
    }
    if (maintenance_.valid()) PLEDGER_TRY(maintenance_.get());
    if (writing_.valid()) PLEDGER_TRY(writing_.get());
    if (coding_ && coded_through() == 0) PLEDGER_TRY(coding_->finish(last));
    PLEDGER_TRY(stored_.save());
    PLEDGER_TRY(
        stored_.archive().drop_through(std::min(coded_through(), stored_.unneeded_through())));
    return maintain();  // Now, so that those who share these files do not each merge them.
  }

 private:
  Filler make(SealNumber number) const {
    return make_filler(id_, number, filler_rows_in(notes_, number), owners_, format_);
  }

  SealNumber coded_through() const {
    return ledger::coded_history_of(stored_.ledger().sealed_fields()).through;
  }

  // Only coding adds seals after the filler, and they are empty.
  bool is_on_the_way(const ledger::SealHeader& head) const {
    if (head.closed_at != ledger::LogPoint{}) return false;
    if (head.number > 1 + filler_seals(notes_)) {
      return coding_ && head.end == founding_rows_ + filler_rows(notes_);
    }
    return head.end == founding_rows_ + filler_rows_to(notes_, head.number) &&
           (head.number == 1 || head.parts == make(head.number).seal.header.parts);
  }

  Result<> append(Filler filler) {
    ledger::Ledger& ledger = stored_.ledger();
    for (const ledger::ScanRow& row : filler.seal.scan.rows) frontier_.append(row.leaf);
    link_filler(filler.seal, ledger.head(), frontier_);
    ledger::write_header(filler.seal.header, filler.files);
    PLEDGER_TRY(ledger.absorb(filler.seal, ledger::FillerRule::allowed));
    if (writing_.valid()) PLEDGER_TRY(writing_.get());
    PLEDGER_TRY(stored_.hold(std::make_shared<const ledger::SealFiles>(std::move(filler.files))));
    writing_ = std::async(std::launch::async, [this] { return stored_.archive().write_held(); });
    return {};
  }

  Result<> maintain() {
    while (stored_.needs_maintenance()) PLEDGER_TRY(stored_.maintain());
    return {};
  }

  Result<> maintain_in_background() {
    if (maintenance_.valid()) {
      const bool running =
          maintenance_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
      if (running && !stored_.overloaded()) return {};
      PLEDGER_TRY(maintenance_.get());
    }
    if (stored_.needs_maintenance()) {
      maintenance_ = std::async(std::launch::async, [this] { return maintain(); });
    }
    return {};
  }

  StoredLedger& stored_;
  const ledger::LedgerId id_;
  const uint64_t founding_rows_;
  const uint64_t notes_;
  const FillerOwners& owners_;
  const ledger::Format format_;
  std::optional<AgedCoding> coding_;
  ledger::Frontier frontier_;
  std::future<Result<>> maintenance_;
  std::future<Result<>> writing_;
};

Result<> found_if_empty(StoredLedger& stored, const ledger::Genesis& genesis) {
  if (stored.ledger().head().number > 0) return {};
  return stored.ledger()
      .found(genesis.founding, genesis.charter.founded_unix_ms)
      .and_then([&](const auto& sealed) { return stored.keep(sealed.files); });
}

// One for each transaction, and one for the act.
uint64_t founding_rows_of(const ledger::Genesis& genesis) {
  return 1 + std::ranges::count_if(genesis.founding.steps, [](const ledger::Step& step) {
           return std::holds_alternative<ledger::Transaction>(step);
         });
}

double bytes_for(uint64_t rows, ledger::Format format, size_t validators,
                 const std::optional<AgedShards>& shards) {
  double seal_bytes = seal_bytes_of(rows, format);
  if (shards) {
    const double coded_share = 1.0 * shards->disks.size() / ledger::shards_needed(validators);
    seal_bytes = seal_bytes * coded_share +
                 std::min<double>(seal_bytes, shards->sizes.whole_bytes + kBytesAwaitingCoding);
  }
  return seal_bytes + kSpentBytesPerRow * rows;
}

// Each segment costs every disk several syncs, so a small budget must not make thousands. The
// running cluster codes whatever that leaves over the budget.
AgedShards with_few_segments(AgedShards shards, double seal_bytes) {
  const double bytes = std::min<double>(seal_bytes / kAgedSegments, Archive::kSegmentBytes);
  shards.sizes.segment_bytes = std::max<uint64_t>(shards.sizes.segment_bytes, bytes);
  return shards;
}

Result<> link_all(FileSystem& source, std::string_view prefix, const std::filesystem::path& from,
                  const std::filesystem::path& to) {
  const auto names = source.list(prefix);
  PLEDGER_TRY(names);
  for (const std::string& name : *names) {
    std::error_code error;
    std::filesystem::create_hard_link(from / name, to / name, error);
    if (error) {
      return fail(kIoError,
                  fmt::format("cannot link {}: {}", (to / name).string(), error.message()));
    }
  }
  return {};
}

}  // namespace

Result<> age(FileSystem& disk, const ledger::Genesis& genesis, uint64_t notes,
             const FillerOwners& owners, const AgeingProgress& progress,
             const std::optional<AgedShards>& shards, ledger::Format format) {
  if (!genesis.charter.test) return fail("not_a_test", "only a test ledger can be aged");
  const ledger::LedgerId id = id_of(genesis.charter);
  Sizes sizes = kBulkSizes;
  if (shards) sizes.segment_bytes = shards->sizes.segment_bytes;
  const auto stored = StoredLedger::open(disk, id, sizes, ledger::FillerRule::allowed);
  PLEDGER_TRY(stored);
  PLEDGER_TRY(found_if_empty(**stored, genesis));
  // As at a validator's first start. Once history is coded, a disk without this record cannot show
  // that it made its own nullifiers, and reads every seal from its peers to check them.
  SpentAudit::load(disk, **stored);

  const size_t validators = genesis.charter.validators.size();
  const uint64_t founding_rows = founding_rows_of(genesis);
  const uint64_t rows = filler_rows(notes);
  const double bytes = bytes_for(rows - std::min(rows, (*stored)->ledger().end() - founding_rows),
                                 format, validators, shards);
  const auto free_bytes = disk.free_bytes();
  PLEDGER_TRY(free_bytes);
  if (bytes > *free_bytes) {
    return fail(kDiskFull, fmt::format("{} notes need {:.1f} GB more, and the disk has {:.1f} GB",
                                       notes, 1e-9 * bytes, 1e-9 * *free_bytes));
  }
  std::optional<AgedCoding> coding;
  if (shards) {
    auto resumed = AgedCoding::resume(**stored, validators,
                                      with_few_segments(*shards, seal_bytes_of(rows, format)));
    PLEDGER_TRY(resumed);
    coding = std::move(*resumed);
  }
  return Ager(**stored, id, founding_rows, notes, owners, format, std::move(coding)).run(progress);
}

Result<> share_history(const std::filesystem::path& from, const std::filesystem::path& to) {
  const auto source = view_folder(from);
  PLEDGER_TRY(source);
  const auto target = open_folder(to);
  PLEDGER_TRY(target);
  const auto held = Archive::open(**target);
  PLEDGER_TRY(held);
  if ((*held)->last() > 1) return fail("not_fresh", to.string() + " has seals beyond the genesis");
  for (const char* prefix : kHistoryPrefixes) PLEDGER_TRY(remove_all(**target, prefix));
  for (const char* prefix : kHistoryPrefixes) PLEDGER_TRY(link_all(**source, prefix, from, to));
  return (*target)->sync_names();
}

}  // namespace pledger::store
