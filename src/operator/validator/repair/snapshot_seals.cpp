#include "validator/repair/snapshot_seals.h"

#include <fmt/format.h>

#include "store/snapshot.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxWaitingBytes = 64 << 20;

}  // namespace

// The part that lives on the archive thread.
class SnapshotSeals::Writer {
 public:
  Writer(const Context& context, ledger::Snapshot snapshot,
         std::shared_ptr<const store::Archive> before)
      : context_(context), snapshot_(std::move(snapshot)), before_(std::move(before)) {}

  Result<> take(Step step, const FetchedSeal& fetched) {
    if (step == Step::check_record) return check_record(fetched.seal);
    if (step == Step::check_own) return check_own(fetched.seal.header);
    if (health_) health_ = write(fetched);
    return health_;
  }

 private:
  Result<> check_record(const ledger::Seal& seal) const {
    if (ledger::vouches_for(seal, snapshot_)) return {};
    return fail("mismatched", fmt::format("seal {} records another snapshot", seal.header.number));
  }

  Result<> check_own(const ledger::SealHeader& next) const {
    const auto own = before_->header(next.number - 1);
    if (!own || hash_of(*own) == next.previous) return {};
    return fail(kDiverged,
                fmt::format("seal {} does not follow seal {}", next.number, own->number));
  }

  // Seals that the disk has are kept, since it may have promised to. `put` compares them.
  Result<> write(const FetchedSeal& fetched) {
    // In a fork, each of them may be certified on another side.
    const auto previous = std::exchange(last_written_, hash_of(fetched.seal.header));
    if (previous && previous != fetched.seal.header.previous) {
      return fail("mismatched", "the seals before the snapshot are of two histories");
    }
    if (!archive_) {
      auto archive = store::Archive::open(context_.disk, context_.setup.policy.sizes.segment_bytes);
      PLEDGER_TRY(archive);
      archive_ = std::move(*archive);
      const ledger::SealNumber first = store::first_whole_seal(snapshot_);
      if (archive_->last() < first) PLEDGER_TRY(archive_->restart_after(first - 1));
    }
    PLEDGER_TRY(archive_->put(fetched.files));
    const bool is_last = fetched.seal.header.number == snapshot_.checkpoint.header.number + 1;
    return is_last ? archive_->sync() : Result<>{};
  }

  const Context& context_;
  const ledger::Snapshot snapshot_;
  const std::shared_ptr<const store::Archive> before_;
  std::unique_ptr<store::Archive> archive_;
  std::optional<ledger::SealHash> last_written_;
  Result<> health_;
};

// Every validator makes seal 1 from its genesis, which may be too large to send.
SnapshotSeals::SnapshotSeals(Context& context, const ledger::Snapshot& snapshot,
                             const StoredChain& stored, Callback<const Result<>&> on_progress)
    : context_(context),
      stored_(stored),
      first_(std::max<ledger::SealNumber>(store::first_whole_seal(snapshot), 2)),
      last_(snapshot.checkpoint.header.number + 1),
      on_progress_(std::move(on_progress)),
      writer_(std::make_shared<Writer>(context, snapshot, stored.archive)) {
  begin(Step::check_record, last_, last_);
}

// To a CatchUp, this is a ledger that never reaches its log.
void SnapshotSeals::begin(Step step, ledger::SealNumber first, ledger::SealNumber last) {
  step_ = step;
  passed_on_ = first - 1;
  head_ = {.seal = {.number = passed_on_}};
  catch_up_.emplace(
      context_,
      CatchUp::Sink{
          head_, [this, last] { return waiting_bytes_ > kMaxWaitingBytes || passed_on_ == last; },
          std::bind_front(&SnapshotSeals::take, this), [this] { on_progress_({}); }},
      CatchUp::History{.log_base = 1, .own = stored_}, [] { return std::nullopt; });
  catch_up_->tick();
}

void SnapshotSeals::take(FetchedSeal fetched) {
  const size_t bytes = ledger::size_of(fetched.files);
  waiting_bytes_ += bytes;
  ++passed_on_;
  offload(
      context_.threads.archive, context_.threads.loop,
      [writer = writer_, step = step_, fetched = std::move(fetched)] {
        return writer->take(step, fetched);
      },
      lifetime_.guard(std::bind_front(&SnapshotSeals::taken, this, bytes)));
}

void SnapshotSeals::taken(size_t bytes, const Result<>& result) {
  waiting_bytes_ -= bytes;
  if (!result) return on_progress_(result);
  const ledger::SealNumber own_last = stored_.archive->last();
  if (step_ == Step::store) {
    ++head_.seal.number;
    catch_up().progressed();
  } else if (step_ == Step::check_record && own_last > 1 && own_last < last_) {
    begin(Step::check_own, own_last + 1, own_last + 1);
  } else {
    begin(Step::store, first_, last_);
  }
  on_progress_(result);
}

}  // namespace pledger::validator
