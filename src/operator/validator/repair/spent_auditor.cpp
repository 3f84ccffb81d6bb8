#include "validator/repair/spent_auditor.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr size_t kAuditedSealsInStep = 1024;
constexpr size_t kAuditedBytesInStep = 4 << 20;
// After an upgrade every validator does this at once, so it is slower than a rebuild.
constexpr uint64_t kAuditSlowness = 4;
constexpr Duration kAuditRetryGap = 10s;
constexpr Duration kAuditReportGap = 1min;

}  // namespace

SpentAuditor::SpentAuditor(Context& context, std::shared_ptr<store::StoredLedger> stored,
                           const store::SpentAudit& audit, ReadSeals read,
                           Callback<const Error&> fault)
    : context_(context),
      stored_(std::move(stored)),
      audit_(audit),
      read_(std::move(read)),
      fault_(std::move(fault)) {}

void SpentAuditor::tick() {
  if (audit_.due_through == 0 || context_.now() < step_at_) return;
  if (audit_.added_through < audit_.due_through) return read_seals();
  if (audit_.due_through <= stored_->saved_seal()) read_portion();
}

// A step that got nothing has failed.
void SpentAuditor::rest_after(size_t bytes) {
  const uint64_t bytes_per_s = context_.setup.policy.history.rebuild_bytes_per_s;
  step_at_ = context_.now() +
             (bytes == 0 ? kAuditRetryGap : time_to_move(kAuditSlowness * bytes, bytes_per_s));
}

void SpentAuditor::read_seals() {
  if (context_.now() >= report_at_) {
    report_at_ = context_.now() + kAuditReportGap;
    spdlog::info("checking the nullifiers against seal {} of {}", audit_.added_through + 1,
                 audit_.due_through);
    context_.threads.archive.run(
        [&disk = context_.disk, audit = audit_] { std::ignore = audit.save(disk); });
  }
  step_at_ = Instant::max();
  const size_t count =
      std::min<uint64_t>(kAuditedSealsInStep, audit_.due_through - audit_.added_through);
  read_({audit_.added_through + 1, count, std::nullopt, kAuditedBytesInStep},
        lifetime_.guard(std::bind_front(&SpentAuditor::add, this)));
}

void SpentAuditor::add(std::vector<ledger::SealFiles> seals) {
  offload(
      context_.threads.readers, context_.threads.loop,
      [before = audit_, seals = std::move(seals)] {
        store::SpentAudit audit = before;
        size_t bytes = 0;
        for (const ledger::SealFiles& files : seals) {
          if (!audit.add(files)) break;
          bytes += ledger::size_of(files);
        }
        return std::pair(audit, bytes);
      },
      lifetime_.guard([this](const std::pair<store::SpentAudit, size_t>& added) {
        audit_ = added.first;
        rest_after(added.second);
      }));
}

void SpentAuditor::read_portion() {
  step_at_ = Instant::max();
  const uint32_t portions = store::nullifier_portion_count(audit_.sum.count, kAuditedBytesInStep);
  offload(
      context_.threads.readers, context_.threads.loop,
      [stored = stored_, audit = audit_, portion = next_portion_, portions] {
        return stored->nullifiers()
            .export_portion(portion, portions, audit.end)
            .map([&](const Bytes& entries) {
              return std::pair(store::salted_sum_of(entries, audit.salt), entries.size());
            });
      },
      lifetime_.guard([this, portions](const Result<std::pair<ledger::SpentHash, size_t>>& read) {
        rest_after(read ? read->second : 0);
        if (!read) return;
        own_sum_ += read->first;
        if (++next_portion_ == portions) compare();
      }));
}

void SpentAuditor::compare() {
  step_at_ = Instant::max();
  const bool is_true = own_sum_ == audit_.sum;
  if (is_true) audit_.due_through = 0;
  context_.threads.archive.run(
      [&disk = context_.disk, audit = audit_] { std::ignore = audit.save(disk); });
  if (is_true) return spdlog::info("the nullifiers are those of the seals");
  fault_({kFalseNullifiers,
          "the nullifiers that a peer gave this validator are not those of the seals, so it gives "
          "them up; tell the banks, and audit the ledger"});
}

}  // namespace pledger::validator
