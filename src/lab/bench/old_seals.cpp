#include "bench/old_seals.h"

#include <deque>
#include <future>

#include "base/parallel.h"
#include "contracts/pool/rules/state.h"
#include "ledger/ledger.h"

namespace pledger::bench {
namespace {

using notes::MemberId;

struct MadeSeal {
  ledger::Seal seal;
  std::vector<std::pair<MemberId, OldSeals::OwnRow>> own_rows;
};

std::vector<ledger::TreeHash> leaves_of(const ledger::Scan& scan) {
  std::vector<ledger::TreeHash> leaves(scan.rows.size());
  std::ranges::transform(scan.rows, leaves.begin(), &ledger::ScanRow::leaf);
  return leaves;
}

// Thread-safe.
struct SealMaker {
  ledger::LedgerId ledger;
  cluster::History history;
  cluster::OwnedFiller owners;
  pool::State::Ptr state;
  ledger::Position genesis_end = 0;
  std::map<MemberId, std::optional<notes::ViewingKey>> readers;

  MadeSeal make(ledger::SealNumber number) const {
    const uint64_t notes = history.notes;
    MadeSeal made{store::make_filler(ledger, number, store::filler_rows_in(notes, number),
                                     owners.write, history.format)
                      .seal};
    const ledger::Seal& seal = made.seal;
    if (owners.turns.empty()) return made;
    const uint64_t first = store::filler_rows_to(notes, number - 1);
    for (size_t i = 0; i < seal.scan.rows.size(); ++i) {
      const auto reader = readers.find(owners.turns[(first + i) % owners.turns.size()]);
      if (reader == readers.end()) continue;
      const auto& [member, key] = *reader;
      made.own_rows.push_back(
          {member,
           {genesis_end + first + i,
            read_own(*state, *key, member, seal.scan.rows[i], seal.detail.rows[i]).value()}});
    }
    return made;
  }
};

// Every row of a test genesis is its member's own. Only the scan and the detail are filled in.
Result<ledger::Seal> first_seal_of(ledger::Genesis genesis) {
  ledger::MemorySpentSet spent;
  const auto founded =
      ledger::Ledger(id_of(genesis.charter), spent)
          .found(std::exchange(genesis.founding, {}), genesis.charter.founded_unix_ms);
  PLEDGER_TRY(founded);
  auto scan = read_scan(founded->header, founded->files[index_of(ledger::Part::scan)]);
  PLEDGER_TRY(scan);
  auto detail = read_detail(founded->header, founded->files[index_of(ledger::Part::detail)]);
  PLEDGER_TRY(detail);
  return ledger::Seal{founded->header, std::move(*scan), std::move(*detail)};
}

Result<> read_openings(ledger::Genesis genesis, std::span<const notes::Seed> seeds,
                       std::span<const MemberId> members, SealMaker& maker, OldSeals& old) {
  auto seal = first_seal_of(std::move(genesis));
  PLEDGER_TRY(seal);
  for (const MemberId member : members) {
    maker.readers[member];
    old.opening_rows[member];
    old.own_rows[member];
  }
  const notes::TagColumns tags = notes::tags_of(1, seal->scan.rows);
  for_each_index(members.size(), 0, [&](size_t index) {
    const MemberId member = members[index];
    const auto& key = maker.readers.at(member).emplace(viewing_key(spending_key(seeds[member])));
    for (const auto& [row, sender] : notes::Scanner(key, member).find(tags)) {
      old.opening_rows.at(member).push_back(
          {row, sender, 0, seal->scan.rows[row], seal->detail.rows[row]});
    }
  });
  auto view = wallet::view_after(
      maker.ledger, nullptr,
      {seal->header, {.changes = std::move(seal->scan.changes), .acts = seal->scan.acts}},
      wallet::TreeStep({}, leaves_of(seal->scan)));
  PLEDGER_TRY(view);
  old.commons = std::make_shared<wallet::Commons>(*view);
  old.genesis = std::make_shared<const wallet::SealView>(std::move(*view));
  return {};
}

}  // namespace

Result<OldSeals> make_old_seals(ledger::Genesis genesis, std::span<const notes::Seed> seeds,
                                const cluster::History& history,
                                std::span<const MemberId> members) {
  const ledger::LedgerId id = id_of(genesis.charter);
  auto owners = cluster::owners_of(history, genesis, seeds);
  PLEDGER_TRY(owners);
  SealMaker maker{id, history, std::move(*owners)};
  OldSeals old;
  PLEDGER_TRY(read_openings(std::move(genesis), seeds, members, maker, old));
  const auto state = pool::State::read(id, old.genesis->fields);
  PLEDGER_TRY(state);
  maker.state = *state;
  maker.genesis_end = old.genesis->header.end;

  ledger::SealHeader header = old.genesis->header;
  ledger::Frontier tree = old.genesis->tree.frontier();
  const ledger::SealNumber last = 1 + store::filler_seals(history.notes);
  std::deque<std::future<MadeSeal>> coming;
  for (ledger::SealNumber next = 2; header.number < last; coming.pop_front()) {
    for (; coming.size() < 2 * size_t{usable_cores()} && next <= last; ++next) {
      coming.push_back(std::async(std::launch::async, &SealMaker::make, &maker, next));
    }
    MadeSeal made = coming.front().get();
    wallet::TreeStep step(tree, leaves_of(made.seal.scan));
    tree = step.frontier();
    old.filler_steps.push_back({wallet::TreeStep(), late_nodes_in(step), tree.size});
    if (!made.own_rows.empty()) old.filler_steps.back().tree = std::move(step);
    store::link_filler(made.seal, header, tree);
    header = made.seal.header;
    for (auto& [member, row] : made.own_rows) old.own_rows[member].push_back(std::move(row));
  }
  const auto view = wallet::resume_view(id, header, tree, old.genesis->fields);
  PLEDGER_TRY(view);
  old.last = *view;
  return old;
}

}  // namespace pledger::bench
