#include "consortium/test_genesis.h"

#include "base/parallel.h"
#include "contracts/pool/rules/cut.h"
#include "proof/mock.h"

namespace pledger::consortium {
namespace {

using notes::Amount;
using pool::Balances;

Result<Amount> capacity_of(const TestConsortium& consortium) {
  Amount capacity;
  for (const TestMember& member : consortium.members) {
    if (member.role != notes::Role::bank && member.share != Amount{}) {
      return fail("bad_consortium", member.name + " has a share but is not a bank");
    }
    if (!in_range(member.share) || !in_range(capacity + member.share)) {
      return fail("bad_consortium", "shares can add up to at most " + to_string(notes::kMaxAmount));
    }
    capacity += member.share;
  }
  return capacity;
}

Result<std::vector<Balances>> opening_balances(const TestConsortium& consortium,
                                               const notes::Registry& registry) {
  std::vector<Balances> balances;
  balances.reserve(consortium.members.size());
  for (const TestMember& member : consortium.members) balances.push_back({.room = member.share});
  for (const TestLimit& limit : consortium.limits) {
    const notes::Member* party = registry.find(limit.party);
    const notes::Member* bank = registry.find(limit.bank);
    if (party == nullptr || bank == nullptr || bank->role != notes::Role::bank) {
      return fail("bad_consortium", "the limit of " + limit.party + " at " + limit.bank +
                                        " must name a member and a bank");
    }
    if (!in_range(limit.drawn) || limit.drawn > limit.limit) {
      return fail("bad_consortium", limit.party + " has drawn more than its limit");
    }
    if (limit.limit > balances[bank->id].room) {
      return fail("bad_consortium", limit.bank + " opens more limits than its share");
    }
    balances[bank->id].room -= limit.limit;
    balances[party->id] += {limit.limit - limit.drawn, limit.drawn, limit.drawn};
  }
  return balances;
}

struct Job {
  size_t member = 0;
  pool::Opening opening;
};

// By member. Both sides record each limit, so that it counts as the bank's grant.
std::vector<std::vector<pool::OpeningLine>> opening_lines(const TestConsortium& consortium,
                                                          const notes::Registry& registry) {
  std::vector<std::vector<pool::OpeningLine>> lines(consortium.members.size());
  for (const TestLimit& limit : consortium.limits) {
    const pool::OpeningLine line{registry.find(limit.bank)->id, registry.find(limit.party)->id,
                                 limit.limit};
    if (line.lender == line.borrower) continue;
    lines[line.lender].push_back(line);
    lines[line.borrower].push_back(line);
  }
  return lines;
}

std::vector<Job> plan_openings(const TestConsortium& consortium, const notes::Registry& registry,
                               const std::vector<Balances>& balances, const pool::Intake& intake) {
  const auto lines = opening_lines(consortium, registry);
  std::vector<Job> jobs;
  for (size_t member = 0; member < balances.size(); ++member) {
    const size_t first_job = jobs.size();
    const size_t small = consortium.members[member].small_notes;
    std::vector<pool::Output> outputs =
        pool::cut(balances[member].room, small > 0 ? small : consortium.pieces, pool::as_room);
    std::ranges::copy(pool::cut(balances[member].drawn, consortium.pieces, pool::as_debt),
                      std::back_inserter(outputs));
    for (size_t i = 0; i < outputs.size(); ++i) {
      if (i % ledger::kNotesPerTx == 0) jobs.push_back({member, {intake}});
      jobs.back().opening.outputs.push_back(outputs[i]);
    }
    for (size_t i = 0; i < lines[member].size(); ++i) {
      const size_t job = first_job + i / pool::kMaxLinesPerOpening;
      if (job == jobs.size()) jobs.push_back({member, {intake}});
      jobs[job].opening.lines.push_back(lines[member][i]);
    }
  }
  // One tool knows every blinding, so it needs no pair secrets to make them cancel.
  for (size_t i = 1; i < jobs.size(); ++i) {
    jobs[i].opening.blinding = crypto::Scalar::random();
    jobs[0].opening.blinding = jobs[0].opening.blinding - jobs[i].opening.blinding;
  }
  return jobs;
}

Result<std::vector<ledger::Transaction>> prove_all(const pool::State::Ptr& state,
                                                   const std::vector<notes::Seed>& seeds,
                                                   const std::vector<Job>& jobs, size_t threads) {
  const proof::MockProver prover(proof::CpuCost::zero());
  std::vector<Result<ledger::Transaction>> proved(jobs.size());
  for_each_index(jobs.size(), threads, [&](size_t i) {
    proved[i] =
        build_and_prove(prover, state, notes::spending_key(seeds[jobs[i].member]), jobs[i].opening);
  });
  std::vector<ledger::Transaction> transactions;
  for (Result<ledger::Transaction>& transaction : proved) {
    PLEDGER_TRY(transaction);
    transactions.push_back(std::move(*transaction));
  }
  return transactions;
}

}  // namespace

Result<TestGenesis> make_test_genesis(const ledger::Charter& charter,
                                      const TestConsortium& consortium, size_t threads) {
  if (!charter.test)
    return fail("bad_consortium", "a test genesis needs a charter marked as a test");

  const Result<Amount> capacity = capacity_of(consortium);
  PLEDGER_TRY(capacity);

  std::vector<notes::Seed> seeds(consortium.members.size());
  std::ranges::generate(seeds, notes::random_seed);
  Founding founding{charter, *capacity, consortium.decryption_interval_ms};
  founding.old_disks = consortium.old_disks;
  founding.format = consortium.format;
  founding.members.resize(seeds.size());
  for_each_index(seeds.size(), threads, [&](size_t i) {
    const TestMember& member = consortium.members[i];
    founding.members[i] = enrolment_of(member.name, member.role, notes::spending_key(seeds[i]));
  });

  const Result<pool::State::Ptr> state = founding_state(founding);
  PLEDGER_TRY(state);
  const auto balances = opening_balances(consortium, (*state)->registry());
  PLEDGER_TRY(balances);
  auto openings = prove_all(
      *state, seeds,
      plan_openings(consortium, (*state)->registry(), *balances, founding_intake(founding)),
      threads);
  PLEDGER_TRY(openings);
  return genesis_of(founding, **state, std::move(*openings)).map([&](ledger::Genesis&& genesis) {
    return TestGenesis{std::move(genesis), std::move(seeds)};
  });
}

}  // namespace pledger::consortium
