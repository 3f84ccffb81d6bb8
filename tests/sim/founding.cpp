#include "sim/founding.h"

#include <deque>
#include <map>

#include "consortium/member_keys.h"
#include "consortium/testing/test_ledger.h"
#include "contracts/auction/rules/lot.h"
#include "contracts/pool/rules/key_control.h"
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

// Signs the acts beforehand, on a ledger that has nothing else.
class ActPlanner {
 public:
  ActPlanner(Founding& founding, consortium::TestLedger& rehearsal,
             std::vector<ledger::ValidatorChange> changes)
      : founding_(founding), rehearsal_(rehearsal), changes_(changes.begin(), changes.end()) {}

  void plan() {
    using namespace consortium;
    add(Deploy{auction::kRelation});
    if (founding_.changes_keys) lock_and_replace_key(*founding_.changes_keys);
    freeze(true);
    freeze(false);
    if (founding_.changes_keys) replace_key(*founding_.changes_keys);
    suspend(kMill, true);
    add(Admit{{enrolment_of("loom", notes::Role::exporter, spending_key(notes::random_seed()))}});
    suspend(kMill, false);
    suspend(kAlder, true);
    suspend(kAlder, false);
    plan_switch();
  }

  void plan_switch() {
    if (rehearsal_.anchor().format != ledger::kCurrentFormat)
      add(consortium::NewFormat{ledger::kCurrentFormat});
  }

 private:
  notes::SpendingKey key_of(notes::MemberId member) const {
    return notes::spending_key(founding_.seeds[member].back());
  }
  notes::Member record_of(notes::MemberId member) const {
    return *rehearsal_.state()->registry().find(member);
  }
  ledger::Transaction prove(const Result<pool::Unproved>& built) const {
    return pool::prove(rehearsal_.prover(), *rehearsal_.state(), built.value()).value();
  }

  void freeze(bool frozen) {
    bars_.frozen = frozen;
    add(consortium::SetFrozen{frozen});
  }

  void suspend(notes::MemberId member, bool suspended) {
    bars_.suspended = suspended ? std::optional(member) : std::nullopt;
    add(consortium::SetSuspended{record_of(member).name, suspended});
  }

  void lock_and_replace_key(notes::MemberId member) {
    bars_.is_locked = true;
    if (member < kBanks) {
      add(consortium::Lock{record_of(member).name});
    } else {
      commit(prove(build_lock(rehearsal_.state(), key_of(member), rehearsal_.anchor())));
    }
    replace_key(member);
  }

  void replace_key(notes::MemberId member) {
    const notes::Seed seed = notes::random_seed();
    const notes::Member record = record_of(member);
    consortium::NewKey change = consortium::new_key_of(record.name, record.role, spending_key(seed),
                                                       viewing_key(key_of(member)));
    change.consent = prove(consent_to(rehearsal_.view(), change, key_of(member)));
    bars_.is_locked = false;
    ++bars_.key_number;
    commit(signed_act(change));
    founding_.seeds[member].push_back(seed);
  }

  // A change of the validators follows each of the first few.
  void add(const consortium::Measure& measure) {
    commit(signed_act(measure));
    if (changes_.empty()) return;
    commit(signed_act(changes_.front()));
    changes_.pop_front();
  }

  // The rehearsal's own way of signing knows only the first keys, and no locks.
  ledger::Act signed_act(const consortium::Measure& measure) const {
    const consortium::PublicView view = rehearsal_.view();
    const consortium::Proposal proposal = propose(view, measure).value();
    std::vector<ledger::Endorsement> endorsements;
    for (notes::MemberId bank = 0; bank < kBanks; ++bank) {
      if (record_of(bank).locked) continue;
      endorsements.push_back(endorse(view, proposal, key_of(bank)).value());
    }
    return act_of(view, proposal, endorsements).value();
  }

  void commit(const ledger::Record& record) {
    PLEDGER_CHECK(rehearsal_.submit(record).value().verdict == ledger::Verdict::committed);
    rehearsal_.seal();
    const auto* act = std::get_if<ledger::Act>(&record);
    founding_.acts.push_back(
        {act != nullptr ? std::optional(*act) : std::nullopt, bars_,
         ledger::WantedValidators(founding_.genesis->charter, rehearsal_.fields()).ids()});
  }

  static constexpr notes::MemberId kAlder = 0;
  static constexpr notes::MemberId kMill = 2;

  Founding& founding_;
  consortium::TestLedger& rehearsal_;
  std::deque<ledger::ValidatorChange> changes_;
  Bars bars_;
};

Founding found(const Shape& shape) {
  const auto [validators, everyone_verifies, pieces, format, changes, key_change, only_switches] =
      shape;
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
      .pieces = pieces,
      .format = std::max(format, ledger::kOldestWrittenFormat)};
  founding.opening = {{{units(200)}, {units(160)}, {units(70), units(30), units(30)}, {units(40)}}};
  founding.opening_lines = {{0, 2, units(100)}, {1, 3, units(40)}};

  consortium::TestLedger rehearsal(consortium::make_test_genesis(charter, members, 1).value());
  founding.id = rehearsal.id();
  founding.genesis = std::make_shared<const ledger::Genesis>(rehearsal.genesis().genesis);
  for (notes::MemberId member = 0; member < kMembers; ++member) {
    founding.seeds[member] = {rehearsal.genesis().seeds[member]};
  }
  if (key_change != KeyChange::none) founding.changes_keys = key_change == KeyChange::bank ? 1 : 2;
  founding.pool = rehearsal.state();
  ActPlanner planner(founding, rehearsal, plan_changes(founding, changes));
  only_switches ? planner.plan_switch() : planner.plan();
  founding.last_pool = rehearsal.state();
  for (const PlannedAct& act : founding.acts) founding.voter_sets.insert(act.voters);
  if (format == ledger::Format::v1) turn_back_to_format1(founding);
  return founding;
}

}  // namespace

size_t Founding::fewest_voters() const {
  return std::ranges::min(voter_sets, {}, &ledger::ValidatorIds::size).size();
}

const Founding& founding_for(const Shape& shape) {
  static std::map<Shape, Founding> made;
  const auto [at, is_new] = made.try_emplace(shape);
  if (is_new) at->second = found(shape);
  return at->second;
}

}  // namespace pledger::sim
