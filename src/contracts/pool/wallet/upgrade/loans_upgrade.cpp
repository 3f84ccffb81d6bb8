#include "contracts/pool/wallet/upgrade/loans_upgrade.h"

#include <spdlog/spdlog.h>

#include "wallet/store/memory_storage.h"

namespace pledger::pool {

// The second book's own rows are in the wallet's store already, so it gets one that keeps nothing.
struct LoansUpgrade::Replay final : Workers, wallet::Replication {
  explicit Replay(wallet::Host& host) : loop(host.loop()), book(sink, host.store()) {}

  void run(Task work) override { loop.post(std::move(work)); }
  void commit(std::shared_ptr<const wallet::WriteBatch> /*batch*/, Task done) override {
    loop.post(std::move(done));
  }

  Loop& loop;
  wallet::Store sink{loop, *this, std::make_shared<wallet::MemoryStorage>(), this};
  LineBook book;
  uint64_t next_sequence = 0;
};

LoansUpgrade::LoansUpgrade(wallet::Host& host, LoanBook& loans) : host_(host), loans_(loans) {}
LoansUpgrade::~LoansUpgrade() = default;

Result<> LoansUpgrade::load(const LineBook& lines) {
  const auto saved = host_.store().get_as<Progress>(kTable, {});
  PLEDGER_TRY(saved);
  if (*saved) {
    progress_ = **saved;
  } else {
    const auto newest = host_.store().saved_history({.limit = 1}).and_then(wallet::from_rows);
    PLEDGER_TRY(newest);
    if (lines.has_begun() && !newest->empty()) {
      progress_ = {newest->front().position + 1, false, Bytes()};
    }
    save();
  }
  if (is_done()) return {};
  for (const auto& [id, line] : lines.lines()) {
    if (line.opening > Amount{}) opening_lines_.push_back({id.lender, id.borrower, line.opening});
  }
  spdlog::info("working out the loans from the history");
  go_on();
  return {};
}

void LoansUpgrade::call_off() {
  progress_ = {};
  save();
}

// After a read that fails the store saves nothing more, and the next start tries again.
void LoansUpgrade::go_on() {
  host_.store().in_next_slice(lifetime_.guard([this] {
    if (is_done()) return;
    if (host_.follower().self() == nullptr) {
      return host_.loop().after(wallet::Store::kLinger, lifetime_.guard([this] { go_on(); }));
    }
    if (progress_.has_postings ? book_some() : post_some()) go_on();
  }));
}

void LoansUpgrade::finish_postings() {
  while (!progress_.has_postings) {
    if (!post_some()) return;
  }
}

void LoansUpgrade::begin_replay() {
  replay_ = std::make_unique<Replay>(host_);
  replay_->book.begin(host_.follower().self()->id);
  for (const OpeningLine& line : std::exchange(opening_lines_, {})) replay_->book.open(line);
}

// A transaction's entries go in together, since a payment's place is its index among them.
Result<> LoansUpgrade::post_some() {
  constexpr size_t kEntries = 4 * Slicer::kRows;
  if (!replay_) begin_replay();
  const auto page =
      host_.store()
          .saved_history(
              {.from_sequence = replay_->next_sequence, .newest_first = false, .limit = kEntries})
          .and_then(wallet::from_rows);
  PLEDGER_TRY(page);
  const ledger::Position last = page->size() == kEntries ? page->back().position : UINT64_MAX;
  const ledger::Position end = std::min(last, progress_.first_new_position);
  std::vector<wallet::HistoryLine> lines;
  for (auto entry = page->begin(); entry != page->end() && entry->position < end; ++entry) {
    replay_->next_sequence = entry->sequence + 1;
    if (is_pools(*entry)) lines.push_back({entry->what});
    if (entry + 1 != page->end() && entry[1].position == entry->position) continue;
    const bool is_format1 = entry->sequence < wallet::sequence_after(entry->position - 1);
    replay_->book.apply(
        {host_.follower().head()->registry(), is_format1 ? ledger::Format::v1 : ledger::Format::v2,
         entry->position, entry->unix_time_ms},
        lines);
    lines.clear();
  }
  if (end < progress_.first_new_position) return {};
  replay_.reset();
  progress_.has_postings = true;
  save();
  return {};
}

Result<> LoansUpgrade::book_some() {
  wallet::KeyRange rest{*progress_.next_key, {0xFF}};
  auto postings = Postings(host_.store()).read(rest, Slicer::kRows);
  PLEDGER_TRY(postings);
  for (Posting& posting : *postings) {
    rest.pass(Postings::key(posting.account, posting.step));
    loans_.apply(std::move(posting));
  }
  progress_.next_key = postings->empty() ? std::nullopt : std::optional(rest.first);
  if (is_done()) spdlog::info("the loans are worked out");
  save();
  return {};
}

void LoansUpgrade::save() { host_.store().put(kTable, {}, encode(progress_)); }

}  // namespace pledger::pool
