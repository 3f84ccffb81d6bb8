#include "contracts/pool/api/statement.h"

#include "contracts/pool/api/aftermath.h"
#include "contracts/pool/api/plugin.h"

namespace pledger::service {
namespace {

using Page = Result<std::vector<wallet::HistoryEntry>>;

constexpr size_t kPageEntries = 4 * Slicer::kRows;

// A page is read on a disk thread, checked on the loop, and written on a worker.
struct Sending : std::enable_shared_from_this<Sending> {
  using Lines = std::vector<std::pair<wallet::HistoryEntry, std::optional<pool::PaymentStatus>>>;

  Sending(Context& context, Call::Ptr call, Period period, std::shared_ptr<StatementWriter> writer,
          Slots::Slot slot)
      : context(context),
        call(std::move(call)),
        period(period),
        writer(std::move(writer)),
        slot(std::move(slot)) {}

  void read(uint64_t from_sequence) {
    context.wallet.more_history(
        {.from_sequence = from_sequence,
         .from_time_ms = period.from_ms,
         .until_time_ms = period.until_ms,
         .with_labels = wallet::kCommittedLabel,
         .newest_first = false,
         .limit = kPageEntries},
        [self = shared_from_this()](Page page) {
          self->context.in_next_slice(self->call, [self, page = std::move(page)]() mutable {
            return std::move(page).and_then(std::bind_front(&Sending::write, self));
          });
        });
  }

  Result<> write(std::vector<wallet::HistoryEntry> page) {
    const std::optional<uint64_t> next =
        page.size() == kPageEntries ? std::optional(page.back().sequence + 1) : std::nullopt;
    Result<Lines> lines = checked(std::move(page));
    PLEDGER_TRY(lines);
    auto work = [self = shared_from_this(), lines = std::move(*lines), next] {
      for (const auto& [entry, payment] : lines) self->writer->add(entry, payment);
      if (!next) self->writer->finish(self->balances);
      return self;
    };
    offload(context.setup.workers, context.loop, std::move(work),
            context.lifetime.guard([next](const std::shared_ptr<Sending>& self) {
              if (next) self->read(*next);
            }));
    return {};
  }

  // Each entry is checked against the balances that were stored with it.
  Result<Lines> checked(std::vector<wallet::HistoryEntry> page) {
    Lines lines;
    for (wallet::HistoryEntry& entry : page) {
      if (!pool::is_pools(entry)) continue;
      balances += pool::Balances::of(entry.change);
      if (balances != pool::Balances::of(entry.after)) {
        return fail("storage", "the history does not add up: restore this wallet's store");
      }
      const auto payment = payment_status_at(engine_of(context), entry, period.until_ms);
      PLEDGER_TRY(payment);
      lines.emplace_back(std::move(entry), *payment);
    }
    return lines;
  }

  Context& context;
  const Call::Ptr call;
  const Period period;
  const std::shared_ptr<StatementWriter> writer;
  const Slots::Slot slot;
  pool::Balances balances;  // After the entries so far.
};

}  // namespace

void send_statement(Context& context, const Call::Ptr& call, Period period,
                    std::shared_ptr<StatementWriter> writer, Slots::Slot slot) {
  const auto sending =
      std::make_shared<Sending>(context, call, period, std::move(writer), std::move(slot));
  read_balances_at(context.wallet, period.from_ms,
                   [sending](const Result<pool::Balances>& opening) {
                     if (!opening) return sending->call->send_error(opening.error());
                     sending->balances = *opening;
                     sending->writer->begin(*opening);
                     sending->read(0);
                   });
}

void read_balances_at(wallet::Wallet& wallet, uint64_t time_ms,
                      Callback<Result<pool::Balances>> done) {
  wallet.history({.until_time_ms = time_ms, .limit = 1},
                 [done = std::move(done)](Page page) mutable {
                   if (!page) return done(fail(page.error()));
                   done(page->empty() ? pool::Balances{} : pool::Balances::of(page->front().after));
                 });
}

}  // namespace pledger::service
