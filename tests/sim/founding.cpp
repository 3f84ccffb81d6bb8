#include "sim/founding.h"

#include <map>

#include "consortium/testing/test_ledger.h"
#include "contracts/auction/rules/lot.h"
#include "sim/old_format.h"
#include "testing/seeded_random.h"
#include "validator/testing/machines.h"

namespace pledger::sim {
namespace {

constexpr notes::Amount units(int64_t count) { return {count * kUnit}; }

// Each way has three changes: of one validator, of two, and of several at once.
std::vector<ledger::ValidatorChange> plan_changes(Founding& founding, size_t way) {
  struct Change {
    size_t joiners;
    std::vector<size_t> leavers;
  };
  const size_t last = founding.validators.size() - 1;
  const std::array<std::vector<Change>, kWaysToChange> ways{{{},
                                                             {{1, {}}, {0, {0}}, {2, {1, 2}}},
                                                             {{0, {last}}, {2, {}}, {2, {0, 1}}},
                                                             {{2, {}}, {0, {0, 1}}, {1, {2}}}}};
  std::vector<ledger::ValidatorChange> changes;
  for (const auto& [joiners, leavers] : ways.at(way)) {
    ledger::ValidatorChange& change = changes.emplace_back();
    while (change.add.size() < joiners) {
      const auto [info, secrets] = validator::testing::make_validator(founding.validators.size());
      founding.validators.push_back(secrets);
      change.add.push_back({info, info.name + ":1", info.name + ":2"});
    }
    for (const size_t id : leavers) change.remove.push_back("validator-" + std::to_string(id));
  }
  return changes;
}

std::vector<PlannedAct> plan_acts(consortium::TestLedger& rehearsal,
                                  std::vector<ledger::ValidatorChange> changes) {
  using namespace consortium;
  const Enrolment newcomer =
      enrolment_of("loom", notes::Role::exporter, notes::spending_key(notes::random_seed()));
  const std::vector<std::pair<Measure, Bars>> measures{{Deploy{auction::kRelation}, {}},
                                                       {SetFrozen{true}, {true}},
                                                       {SetFrozen{false}, {}},
                                                       {SetSuspended{"mill", true}, {false, 2}},
                                                       {Admit{{newcomer}}, {false, 2}},
                                                       {SetSuspended{"mill", false}, {}},
                                                       {SetSuspended{"alder", true}, {false, 0}},
                                                       {SetSuspended{"alder", false}, {}}};
  std::vector<PlannedAct> acts;
  const auto enact = [&](const Measure& measure, const Bars& bars) {
    rehearsal.enact(measure);
    acts.push_back(
        {std::get<ledger::Act>(rehearsal.seals().back().evidence.records.at(0)), bars,
         ledger::WantedValidators(rehearsal.genesis().genesis.charter, rehearsal.fields()).ids()});
  };
  for (size_t at = 0; at < measures.size(); ++at) {
    const auto& [measure, bars] = measures[at];
    enact(measure, bars);
    if (at < changes.size()) enact(changes[at], bars);
  }
  return acts;
}

Founding found(size_t validators, bool everyone_verifies, uint16_t pieces, ledger::Format format,
               size_t changes) {
  const testing::SeededRandom seeded(0);
  Founding founding;
  const uint32_t verifiers = everyone_verifies ? ledger::kEveryValidatorVerifies : 2;
  const auto [charter, secrets] = validator::testing::make_operators(validators, verifiers);
  founding.validators = secrets;
  using enum notes::Role;
  const consortium::TestConsortium members{
      .members = {{"alder", bank, units(300)},
                  {"birch", bank, units(200)},
                  {"mill", exporter},
                  {"press", exporter}},
      .limits = {{"mill", "alder", units(100), units(30)}, {"press", "birch", units(40)}},
      .pieces = pieces};
  founding.opening = {{{units(200)}, {units(160)}, {units(70), units(30), units(30)}, {units(40)}}};

  consortium::TestLedger rehearsal(consortium::make_test_genesis(charter, members, 1).value());
  founding.id = rehearsal.id();
  founding.genesis = std::make_shared<const ledger::Genesis>(rehearsal.genesis().genesis);
  founding.seeds = rehearsal.genesis().seeds;
  founding.pool = rehearsal.state();
  founding.acts = plan_acts(rehearsal, plan_changes(founding, changes));
  for (const PlannedAct& act : founding.acts) founding.voter_sets.insert(act.voters);
  if (format == ledger::Format::v1) turn_back_to_format1(founding);
  return founding;
}

}  // namespace

size_t Founding::fewest_voters() const {
  return std::ranges::min(voter_sets, {}, &ledger::ValidatorIds::size).size();
}

const Founding& founding_for(size_t validators, bool everyone_verifies, uint16_t pieces,
                             ledger::Format format, size_t changes) {
  static std::map<std::tuple<size_t, bool, uint16_t, ledger::Format, size_t>, Founding> made;
  const auto [at, is_new] =
      made.try_emplace({validators, everyone_verifies, pieces, format, changes});
  if (is_new) at->second = found(validators, everyone_verifies, pieces, format, changes);
  return at->second;
}

}  // namespace pledger::sim
