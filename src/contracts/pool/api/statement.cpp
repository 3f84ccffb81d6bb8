#include "contracts/pool/api/statement.h"

namespace pledger::service {
namespace {

using Page = Result<std::vector<wallet::HistoryEntry>>;

constexpr size_t kPageEntries = 5'000;

// Adds entries from `sequence` on. Each is checked against the balances that were stored with it.
void read_entries(wallet::Wallet& wallet, Statement statement, uint64_t sequence,
                  Callback<Result<Statement>> done) {
  const wallet::HistoryQuery query{.from_sequence = sequence,
                                   .from_time_ms = statement.period.from_ms,
                                   .until_time_ms = statement.period.until_ms,
                                   .with_labels = wallet::kCommittedLabel,
                                   .newest_first = false,
                                   .limit = kPageEntries};
  wallet.history(query, [&wallet, statement = std::move(statement),
                         done = std::move(done)](Page page) mutable {
    if (!page) return done(fail(page.error()));
    for (wallet::HistoryEntry& entry : *page) {
      if (!pool::is_pools(entry)) continue;
      const auto after = pool::Balances::of(entry.after);
      const auto before = after - pool::Balances::of(entry.change);
      if (statement.entries.empty()) statement.opening = before;
      if (!statement.entries.empty() && statement.closing != before) {
        return done(fail("storage", "the history does not add up: restore this wallet's store"));
      }
      statement.closing = after;
      statement.entries.push_back(std::move(entry));
    }
    if (statement.entries.size() > kMaxStatementEntries) {
      return done(fail("too_large", "the period has over 2,000,000 entries: ask for it in parts"));
    }
    if (page->size() < kPageEntries) return done(std::move(statement));
    const uint64_t next = page->back().sequence + 1;
    read_entries(wallet, std::move(statement), next, std::move(done));
  });
}

}  // namespace

void read_statement(wallet::Wallet& wallet, Period period, Callback<Result<Statement>> done) {
  read_balances_at(wallet, period.from_ms,
                   [&wallet, period, done = std::move(done)](Result<pool::Balances> at) mutable {
                     if (!at) return done(fail(at.error()));
                     read_entries(wallet, {period, *at, {}, *at}, 0, std::move(done));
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
