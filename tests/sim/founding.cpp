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

std::vector<PlannedAct> plan_acts(consortium::TestLedger& rehearsal) {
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
  for (const auto& [measure, bars] : measures) {
    rehearsal.enact(measure);
    acts.push_back({std::get<ledger::Act>(rehearsal.seals().back().evidence.records.at(0)), bars});
  }
  return acts;
}

Founding found(size_t validators, bool everyone_verifies, uint16_t pieces, ledger::Format format) {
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
  founding.acts = plan_acts(rehearsal);
  if (format == ledger::Format::v1) turn_back_to_format1(founding);
  return founding;
}

}  // namespace

const Founding& founding_for(size_t validators, bool everyone_verifies, uint16_t pieces,
                             ledger::Format format) {
  static std::map<std::tuple<size_t, bool, uint16_t, ledger::Format>, Founding> made;
  const auto [at, is_new] = made.try_emplace({validators, everyone_verifies, pieces, format});
  if (is_new) at->second = found(validators, everyone_verifies, pieces, format);
  return at->second;
}

}  // namespace pledger::sim
