#include "long_ledger.h"

#include <deque>
#include <future>

#include "base/check.h"
#include "contracts/pool/rules/builder.h"
#include "store/filler.h"

namespace pledger::wallet_bench {
namespace {

constexpr notes::MemberId kBanks = 40;
constexpr notes::MemberId kMembers = 3040;
constexpr notes::Amount kEach{100};
constexpr size_t kDraftsAhead = 8;

consortium::TestConsortium full_consortium() {
  consortium::TestConsortium all{.pieces = 1};
  for (notes::MemberId id = 0; id < kMembers; ++id) {
    const std::string name = "member-" + std::to_string(id);
    if (id < kBanks) {
      all.members.push_back({name, notes::Role::bank, {100'000'000'000}});
    } else {
      all.members.push_back({name, notes::Role::exporter});
      all.limits.push_back({name, all.members[id % kBanks].name, {100'000'000}});
    }
  }
  return all;
}

}  // namespace

LongLedger::LongLedger(const ledger::Charter& charter, size_t rows_per_seal)
    : rows_per_seal_(rows_per_seal),
      founded_(consortium::make_test_genesis(charter, full_consortium()).value()),
      bank_(trader(0)),
      exporter_(trader(kBanks)) {
  Draft genesis{founded_.seals().front()};
  genesis.files = ledger::encode_seal(genesis.seal);
  append(std::move(genesis));
}

LongLedger::Trader LongLedger::trader(notes::MemberId id) const {
  const consortium::Restored opening = founded_.restore(id);
  const auto& [piece_id, piece] = *opening.unspent.begin();
  return {id,
          {notes::export_seed(founded_.genesis().seeds[id]), opening.balances, 1},
          {piece.held, piece_id.position}};
}

// A wallet sees neither anchors nor proofs, so these need no paths.
ledger::Statement LongLedger::request(Trader& trader, const pool::LedgerRequest& request,
                                      ledger::Position position) {
  const pool::Balances change = pool::change_for_sender(request.operation, request.amount);
  pool::Plan plan{.inputs = {trader.room}, .decisions = {{request}}};
  plan.outputs.push_back({{.room = pool::balances_of(trader.room.held.note).room + change.room}});
  if (!request.to) plan.outputs.push_back({{.drawn = change.drawn, .cash = change.cash}});
  pool::Unproved built = pool::build(founded_.state(), founded_.key(trader.id), plan).value();
  trader.room = {built.effects.notes.front(), position};
  trader.party.balances += change;
  ++trader.party.history_lines;
  return std::move(built.statement);
}

std::vector<ledger::Statement> LongLedger::trade(uint64_t requests, ledger::Position first) {
  PLEDGER_CHECK(2 * requests <= rows_per_seal_);
  std::vector<ledger::Statement> trades;
  while (requests-- > 0) {
    const std::string ref = "INV-" + std::to_string(++serial_);
    const notes::MemberId to = kBanks + serial_ % 100;
    trades.push_back(
        request(exporter_, {pool::Operation::draw, ref, kEach}, first + trades.size()));
    trades.push_back(
        request(bank_, {pool::Operation::grant, ref, kEach, to}, first + trades.size()));
    if (to != exporter_.id) continue;
    exporter_.party.balances.room += kEach;
    ++exporter_.party.history_lines;
  }
  return trades;
}

LongLedger::Draft LongLedger::draft(ledger::SealNumber number,
                                    std::span<const ledger::Statement> trades) const {
  Draft draft{
      store::make_filler(founded_.id(), number, rows_per_seal_, {}, ledger::kCurrentFormat).seal};
  ledger::Seal& seal = draft.seal;
  for (size_t row = 0; row < trades.size(); ++row) {
    const ledger::Statement& trade = trades[row];
    seal.scan.rows[row] = scan_row_of(trade);
    seal.detail.rows[row] = detail_row_of(trade);
  }
  seal.scan.changes.push_back({{pool::contract(), pool::kOutstandingField},
                               encode(founded_.state()->encrypt({}, crypto::Scalar::random()))});
  draft.files = ledger::encode_seal(seal);
  return draft;
}

void LongLedger::grow(uint64_t seals, uint64_t requests) {
  const ledger::SealHeader start = head();
  std::deque<std::future<Draft>> drafts;
  for (uint64_t made = 0; made < seals || !drafts.empty(); drafts.pop_front()) {
    for (; made < seals && drafts.size() < kDraftsAhead; ++made) {
      const auto due_by = [&](uint64_t count) { return (count * requests + seals - 1) / seals; };
      auto trades = trade(due_by(made + 1) - due_by(made), start.end + made * rows_per_seal_);
      drafts.push_back(std::async(
          std::launch::async, [this, number = start.number + made + 1, trades = std::move(trades)] {
            return draft(number, trades);
          }));
    }
    append(drafts.front().get());
  }
}

void LongLedger::append(Draft draft) {
  for (const ledger::ScanRow& row : draft.seal.scan.rows) frontier_.append(row.leaf);
  ledger::SealHeader& header = draft.seal.header;
  if (header.number > 1) header.previous = ledger::hash_of(head_);
  header.unix_time_ms = header.number * 250;
  header.end = frontier_.size;
  header.root = frontier_.root();
  ledger::write_header(header, draft.files);
  const std::scoped_lock lock(mutex_);
  head_ = header;
  files_.push_back({net::share(std::move(draft.files[0])), net::share(std::move(draft.files[1]))});
}

ledger::SealHeader LongLedger::head() const {
  const std::scoped_lock lock(mutex_);
  return head_;
}

net::SharedBytes LongLedger::file(ledger::SealNumber seal, ledger::Part part) const {
  const std::scoped_lock lock(mutex_);
  return seal <= files_.size() ? files_[seal - 1].at(index_of(part)) : nullptr;
}

}  // namespace pledger::wallet_bench
