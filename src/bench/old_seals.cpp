#include "bench/old_seals.h"

#include <deque>
#include <future>

#include "base/cores.h"
#include "contracts/pool/rules/state.h"
#include "ledger/ledger.h"

namespace pledger::bench {
namespace {

using notes::MemberId;

struct MadeSeal {
  ledger::SealHeader header;
  std::vector<ledger::TreeHash> leaves;
  std::vector<std::pair<MemberId, OldSeals::OwnRow>> own_rows;
};

// Thread-safe.
struct SealMaker {
  ledger::LedgerId ledger;
  uint64_t notes = 0;
  cluster::OwnedFiller owners;
  pool::State::Ptr state;
  ledger::Position genesis_end = 0;
  std::map<MemberId, notes::ViewingKey> readers;

  MadeSeal make(ledger::SealNumber number) const {
    const ledger::Seal seal =
        store::make_filler(ledger, number, store::filler_rows_in(notes, number), owners.write).seal;
    MadeSeal made{seal.header};
    for (const ledger::ScanRow& row : seal.scan.rows) made.leaves.push_back(row.leaf);
    if (owners.turns.empty()) return made;
    const uint64_t first = store::filler_rows_to(notes, number - 1);
    for (size_t i = 0; i < seal.scan.rows.size(); ++i) {
      const auto reader = readers.find(owners.turns[(first + i) % owners.turns.size()]);
      if (reader == readers.end()) continue;
      const auto& [member, key] = *reader;
      made.own_rows.push_back(
          {member,
           {genesis_end + first + i,
            read_own(*state, key, member, seal.scan.rows[i], seal.detail.rows[i]).value()}});
    }
    return made;
  }
};

}  // namespace

Result<OldSeals> make_old_seals(const ledger::Genesis& genesis, std::span<const notes::Seed> seeds,
                                const cluster::History& history,
                                std::span<const MemberId> members) {
  const ledger::LedgerId id = id_of(genesis.charter);
  ledger::MemorySpentSet spent;
  ledger::Ledger ledger(id, spent);
  auto founded = ledger.found(genesis.founding, genesis.charter.founded_unix_ms);
  PLEDGER_TRY(founded);
  const auto state = pool::State::read(id, ledger.sealed_fields());
  PLEDGER_TRY(state);
  auto owners = cluster::owners_of(history, genesis, seeds);
  PLEDGER_TRY(owners);

  OldSeals old{.genesis_files = std::move(founded->files)};
  SealMaker maker{id, history.notes, std::move(*owners), *state, ledger.head().end};
  for (const MemberId member : members) {
    maker.readers.emplace(member, notes::viewing_key(notes::spending_key(seeds[member])));
    old.own_rows[member];
  }

  ledger::SealHeader header = ledger.head();
  ledger::Frontier tree = ledger.checkpoint().frontier;
  const ledger::SealNumber last = 1 + store::filler_seals(history.notes);
  std::deque<std::future<MadeSeal>> coming;
  for (ledger::SealNumber next = 2; header.number < last; coming.pop_front()) {
    for (; coming.size() < 2 * size_t{usable_cores()} && next <= last; ++next) {
      coming.push_back(std::async(std::launch::async, &SealMaker::make, &maker, next));
    }
    MadeSeal made = coming.front().get();
    tree = old.filler_steps.emplace_back(tree, std::move(made.leaves)).frontier();
    store::link_filler(made.header, header, tree);
    header = made.header;
    for (auto& [member, row] : made.own_rows) old.own_rows[member].push_back(std::move(row));
  }
  const auto view = wallet::resume_view(id, header, tree, ledger.sealed_fields());
  PLEDGER_TRY(view);
  old.last = *view;
  return old;
}

}  // namespace pledger::bench
