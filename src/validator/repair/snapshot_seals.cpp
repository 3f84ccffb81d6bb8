#include "validator/repair/snapshot_seals.h"

#include <fmt/format.h>

#include "store/snapshot.h"
#include "validator/repair/agreement.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxWaitingBytes = 64 << 20;

// To a CatchUp, this is a ledger that follows the log and has yet to replay its first entry.
Head head_before(ledger::SealNumber first) {
  // Every validator makes seal 1 from its genesis, which may be too large to send.
  return {.seal = {.number = std::max<ledger::SealNumber>(first - 1, 1), .closed_at = {1}}};
}

}  // namespace

// The part that lives on the archive thread.
class SnapshotSeals::Writer {
 public:
  Writer(const Context& context, ledger::Snapshot snapshot)
      : context_(context), snapshot_(std::move(snapshot)) {}

  Result<> take(const FetchedSeal& fetched) {
    if (health_) health_ = check(fetched.seal).and_then([&] { return write(fetched); });
    return health_;
  }

 private:
  bool is_last(const ledger::SealHeader& header) const {
    return header.number == snapshot_.checkpoint.header.number + 1;
  }

  Result<> check(const ledger::Seal& seal) {
    const auto previous = std::exchange(previous_, ledger::hash_of(seal.header));
    if (previous && previous != seal.header.previous) {
      return fail("mismatched", fmt::format("peers differ before seal {}", seal.header.number));
    }
    if (!is_last(seal.header) || ledger::vouches_for(seal, snapshot_)) return {};
    return fail("mismatched", fmt::format("seal {} records another snapshot", seal.header.number));
  }

  // Seals that the disk has are kept, since it may have promised to. `put` compares them.
  Result<> write(const FetchedSeal& fetched) {
    if (!archive_) {
      auto archive = store::Archive::open(context_.disk, context_.setup.policy.sizes.segment_bytes);
      PLEDGER_TRY(archive);
      archive_ = std::move(*archive);
      const ledger::SealNumber first = store::first_whole_seal(snapshot_);
      if (archive_->last() < first) PLEDGER_TRY(archive_->restart_after(first - 1));
    }
    PLEDGER_TRY(archive_->put(fetched.files));
    return is_last(fetched.seal.header) ? archive_->sync() : Result<>{};
  }

  const Context& context_;
  const ledger::Snapshot snapshot_;
  std::unique_ptr<store::Archive> archive_;
  std::optional<ledger::SealHash> previous_;
  Result<> health_;
};

SnapshotSeals::SnapshotSeals(Context& context, const ledger::Snapshot& snapshot,
                             std::set<ValidatorId>& differing,
                             Callback<const Result<>&> on_progress)
    : context_(context),
      differing_(differing),
      last_(snapshot.checkpoint.header.number + 1),
      on_progress_(std::move(on_progress)),
      writer_(std::make_shared<Writer>(context, snapshot)),
      head_(head_before(store::first_whole_seal(snapshot))),
      passed_on_(head_.seal.number),
      catch_up_(context,
                {head_, [this] { return waiting_bytes_ > kMaxWaitingBytes || passed_on_ == last_; },
                 std::bind_front(&SnapshotSeals::store, this)},
                {}, [] { return std::nullopt; }) {
  catch_up_.want(1);
}

void SnapshotSeals::store(FetchedSeal fetched) {
  const size_t bytes = ledger::size_of(fetched.files);
  const ValidatorId source = fetched.source;
  waiting_bytes_ += bytes;
  ++passed_on_;
  offload(
      context_.threads.archive, context_.threads.loop,
      [writer = writer_, fetched = std::move(fetched)] { return writer->take(fetched); },
      lifetime_.guard([this, bytes, source](Result<> stored) {
        if (has_failed_) return;  // The writer repeats its error for the seals that were waiting.
        has_failed_ = !stored;
        if (!stored && stored.error().code == kDiverged) {
          stored = fail(judge_difference(source, stored.error()));
        }
        waiting_bytes_ -= bytes;
        head_.seal.number += stored.has_value();
        catch_up_.progressed({});
        on_progress_(stored);
      }));
}

Error SnapshotSeals::judge_difference(ValidatorId peer, const Error& difference) {
  differing_.insert(peer);
  const auto voters = std::ranges::count_if(differing_, [this](ValidatorId id) {
    return context_.phase_of(id) == ledger::Phase::voting;
  });
  if (voters > context_.size() / 2) return difference;
  return {"mismatched",
          fmt::format("{} from the one that validator {} gave", difference.message, peer)};
}

}  // namespace pledger::validator
