#include "validator/repair/tail_repair.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr size_t kBytesInTailRepair = 16 << 20;

// The seals are certified, but may be of another history than the head's.
Result<> put_over_damage(store::Archive& archive, const ledger::SealHeader& head,
                         const std::vector<ledger::SealFiles>& seals) {
  ledger::SealHash previous = hash_of(head);
  for (const ledger::SealFiles& files : seals) {
    const auto header = ledger::read_header(files[index_of(ledger::Part::scan)]).value();
    if (header.previous != previous) return fail("mismatched", "an archive has another history");
    if (archive.read(header.number)) break;
    PLEDGER_TRY(archive.put(files));
    spdlog::info("seal {} is repaired from an archive", header.number);
    previous = hash_of(header);
  }
  return {};
}

}  // namespace

void TailRepair::stuck_at(const ledger::SealHeader& head) {
  const ledger::SealNumber next = head.number + 1;
  if (is_busy_ || next > archive_->last()) return;
  if (std::exchange(told_of_, next) != next)
    spdlog::error("seal {} is damaged on disk, and no peer has given it so far", next);
  if (!archives_.is_worth_asking()) return;
  is_busy_ = true;
  archives_.read(next, archive_->last(), kBytesInTailRepair, [=, this](auto seals) {
    is_busy_ = !seals.empty();
    if (!is_busy_) return;
    // Only the replay thread may write the archive.
    offload(
        context_.threads.replay, context_.threads.loop,
        [archive = archive_, head, seals = std::move(seals)] {
          return put_over_damage(*archive, head, seals);
        },
        lifetime_.guard([this, next](const Result<>& repaired) {
          is_busy_ = false;
          if (repaired) return on_repaired_();
          spdlog::warn("cannot repair seal {}: {}", next, repaired.error().message);
        }));
  });
}

}  // namespace pledger::validator
