#include "sim/simulation.h"

#include <algorithm>

#include "ledger/wanted_format.h"
#include "sim/approvals.h"
#include "sim/archive_check.h"
#include "sim/auctions.h"
#include "sim/clerks.h"
#include "sim/faults.h"
#include "sim/governors.h"
#include "sim/history_check.h"
#include "sim/lenders.h"
#include "sim/lone_faults.h"
#include "sim/read_ledger.h"
#include "sim/rows_check.h"
#include "sim/stragglers.h"
#include "testing/seeded_random.h"

namespace pledger::sim {
namespace {

// From the end of the faults. A proof of 10 s may have just begun, and then a backlog follows.
constexpr Duration kAnsweredWithin = 30s;
// A hundred orders may wait on one prover that takes up to 1.5 s. A limit this long would hide
// stalls, so in most seeds the provers become quick as the faults end.
constexpr Duration kAnsweredWithinIfProversStaySlow = 180s;
constexpr Duration kQuickProof = 100ms;
constexpr Duration kLongestRecovery = 20s;
constexpr Duration kLongestScrub = 60s;
// Whole seals begin to go after a window of 16 s.
constexpr Duration kStormWithCoding = 40s;
constexpr Duration kStormWithLoans = 40s;  // A reversal is the fourth of a chain of requests.
constexpr Duration kLookGap = 100ms;
constexpr size_t kMostClosingTurns = 20;

bool has_wanted_format(const std::vector<ledger::Seal>& seals) {
  std::vector<ledger::FieldChange> changes;
  for (const ledger::Seal& seal : seals)
    std::ranges::copy(seal.scan.changes, std::back_inserter(changes));
  const ledger::Fields fields = wallet::fields_of(changes);
  return ledger::format_of(fields) == ledger::wanted_format_of(fields);
}

class Simulation {
 public:
  Simulation(const Founding& founding, uint64_t seed, bool has_group, bool has_light_wallets,
             bool is_traced)
      : world_(seed, founding, is_traced, has_light_wallets) {
    for (MemberId member = 0; member < kMembers; ++member) open_office(member);
    // A second copy of a wallet competes for the same notes and references.
    if (world_.dice.one_in(2)) open_office(world_.dice.below(kMembers));
    if (!has_group) return;
    // A group's disks cannot be given a new seed.
    MemberId member = world_.dice.below(kMembers);
    while (member == founding.changes_keys) member = world_.dice.below(kMembers);
    Office& office = offices_[member];
    approvals_.emplace(world_, books_, calls_, office, group_.emplace(world_, office));
  }

  void add_archive() {
    archive_.emplace(world_, validators_);
    for (Office& office : offices_) office.carries_store = true;
  }

  Report run() {
    schedule_orders(world_, offices_, storm_);
    faults_.schedule(storm_);
    schedule_acts(storm_);
    if (world_.dice.one_in(3)) {
      governors_.enact_next();  // The first act deploys the auction.
      auctions_.schedule(storm_);
    }
    if (codes_history_) keep_sealing(world_, validators_, storm_);
    if (group_) group_->schedule_faults(storm_);
    if (group_) approvals_->schedule(storm_);
    pass(storm_);
    faults_.calm();
    if (world_.dice.one_in(4)) {
      answered_within_ = kAnsweredWithinIfProversStaySlow;
    } else {
      for (Office& office : offices_)
        office.slowest_proof = std::min(office.slowest_proof, kQuickProof);
    }
    if (group_) group_->calm();
    governors_.end_any_lock();
    world_.scheduler.after(answered_within_, [this] { require_answers(); });
    if (finish_changes() && settle()) check_ledger();
    report_[Count::virtual_seconds] = world_.now() / 1s;
    report_[Count::steps] = world_.scheduler.steps();
    return report_;
  }

  Report run_loans(bool switches) {
    if (switches)
      world_.scheduler.after(world_.dice.up_to(kStormWithLoans),
                             [this] { governors_.enact_next(); });
    schedule_loans(world_, offices_, kStormWithLoans);
    faults_.schedule(kStormWithLoans);
    pass(kStormWithLoans);
    faults_.calm();
    for (Office& office : offices_) office.slowest_proof = kQuickProof;
    pass(kAnsweredWithin);  // A repayment may free the room for a refund, each on its timer.
    std::vector<HeldLoans> held;
    if (!settle() || !gather_loans(held)) return report_;
    for (Office& office : offices_) {
      office.replace_storage(std::make_shared<wallet::MemoryStorage>());
      office.start();
    }
    if (gather_loans(held)) check_agreement(world_, held, read_ledger(world_, validators_));
    return report_;
  }

 private:
  // The wallet itself must finish its corrections.
  static void add_loans_of(wallet::Wallet& wallet, std::vector<HeldLoans>& held) {
    wallet.history({.newest_first = false, .limit = SIZE_MAX}, [&](auto history) {
      if (is_mending(wallet))
        return wallet.store().in_next_slice([&] { add_loans_of(wallet, held); });
      held.emplace_back(loans_held_by(wallet)).history = std::move(history).value();
      held.back().postings = pool::Postings(wallet.store()).read({.end = {0xFF}}, SIZE_MAX).value();
    });
  }

  bool gather_loans(std::vector<HeldLoans>& held) {
    if (!wait_until([&] { return std::ranges::all_of(offices_, &Office::has_answered_all); },
                    "wallets are not ready"))
      return false;
    const size_t wanted = held.size() + offices_.size();
    for (Office& office : offices_) {
      office.with_ready_wallet(
          [&](wallet::Wallet& wallet) { wallet.catch_up([&] { add_loans_of(wallet, held); }); });
    }
    return wait_until([&] { return held.size() == wanted; }, "wallets do not show their loans");
  }

  void open_office(MemberId member) {
    world_.was_copied[member] = offices_.size() >= kMembers;
    offices_.emplace_back(world_, relays_, calls_, books_, member,
                          fmt::format("w{}{}", member, offices_.size() < kMembers ? "" : "b"));
  }

  void schedule_acts(Duration span) {
    const Founding& founding = world_.founding;
    const size_t for_keys = founding.changes_keys ? 3 : 0;
    for (size_t count =
             for_keys + (founding.changes_validators() ? world_.dice.any_of({4, 6, 11})
                                                       : world_.dice.any_of({0, 0, 3, 8}));
         count > 0; --count) {
      world_.scheduler.after(world_.dice.up_to(span), [this] { governors_.enact_next(); });
    }
  }

  bool has_open_requests() const {
    return std::ranges::any_of(offices_, &Office::has_open_orders) || !auctions_.is_idle() ||
           (group_ && !approvals_->is_idle());
  }

  void require_answers() {
    report_.require(!has_open_requests(), Promise::all_are_answered,
                    fmt::format("a request is open {} s after the faults ended:{}",
                                answered_within_ / 1s, describe()));
  }

  void pass(Duration span) {
    for (const Duration end = world_.now() + span; world_.now() < end && !is_stuck_;) {
      is_stuck_ = !world_.scheduler.run_for(kLookGap);
      if (codes_history_) history_.look();
      if (archive_) archive_->look();
    }
    report_.require(!is_stuck_, Promise::all_are_answered, "tasks ran on with no time passing");
  }

  template <class Done>
  bool wait_until(Done done, std::string_view what, std::optional<Duration> limit = {},
                  Promise promise = Promise::all_are_answered) {
    for (const Duration end = world_.now() + limit.value_or(answered_within_); !done();
         pass(kLookGap)) {
      if (world_.now() < end && !is_stuck_) continue;
      report_.require(false, promise, fmt::format("{}:{}", what, describe()));
      return false;
    }
    return true;
  }

  // The leavers keep running until then, which an operator need not let them do.
  bool finish_changes() {
    if (!world_.founding.changes_validators()) return true;
    const auto has_followed = [&](ValidatorId id) {
      if (!validators_.is_up(id)) return false;
      const validator::Status status = validators_.status(id);
      return status.ready && !status.change && status.validators->members() == governors_.voters();
    };
    if (!wait_until([&] { return governors_.is_idle(); }, "an act waits") ||
        !wait_until([&] { return std::ranges::all_of(governors_.voters(), has_followed); },
                    "a change of the validators does not end", kLongestScrub)) {
      return false;
    }
    validators_.keep_only(governors_.voters());
    report_[Count::set_updates] =
        validators_.status(governors_.voters().front()).validators->version();
    return true;
  }

  bool settle() {
    const auto is_ready = [&](ValidatorId id) { return validators_.status(id).ready; };
    const auto all_are_ready = [&] { return std::ranges::all_of(validators_.present(), is_ready); };
    const auto all_offices = [&](auto is_done) {
      return [=, this] { return std::ranges::all_of(offices_, is_done); };
    };
    const bool is_quiet =
        wait_until(all_are_ready, "validators do not recover", kLongestRecovery) &&
        wait_until([&] { return governors_.is_idle(); }, "an act waits") &&
        wait_until([&] { return stragglers_.is_idle(); }, "a late transaction waits") &&
        wait_until([&] { return auctions_.is_idle(); }, "a move of an auction waits") &&
        wait_until([&] { return !group_ || approvals_->is_idle(); }, "a held request waits") &&
        wait_until([&] { return !group_ || group_->agrees(); }, "a group does not recover") &&
        wait_until(all_offices(&Office::has_answered_all), "requests wait") &&
        wait_until([&] { return history_.are_shards_sound(); }, "shards are not mended",
                   kLongestScrub, Promise::history_survives) &&
        wait_until([&] { return validators_agree(); }, "validators differ");
    if (!is_quiet) return false;
    // What one wallet returns may let another release a cut, so they go on until nothing commits.
    for (ledger::Position seen = 0, turns = 0; seen != calls_.told_end(); ++turns) {
      seen = calls_.told_end();
      report_.require(turns < kMostClosingTurns, Promise::all_are_answered, "wallets never rest");
      for (Office& office : offices_) office.catch_up();
      if (turns == kMostClosingTurns || !wait_until(all_offices(&Office::has_returned_all),
                                                    "a wallet keeps what it must return")) {
        return false;
      }
    }
    for (Office& office : offices_) office.close_books();
    return wait_until(all_offices(&Office::has_closed_books), "wallets do not catch up");
  }

  bool validators_agree() const {
    const ledger::SealHash first = validators_.status(validators_.present().front()).seal_hash;
    return std::ranges::all_of(validators_.present(), [&](ValidatorId id) {
      const validator::Status status = validators_.status(id);
      return status.ready && status.seal_hash == first;
    });
  }

  std::string describe() const {
    std::string text = validators_.describe();
    for (const Office& office : offices_) text += "\n  " + office.describe_wait();
    return text;
  }

  void check_ledger() {
    if (group_ && wait_until([&] { return group_->agrees(); }, "a group differs"))
      group_->check_disks();
    if (group_) group_->stop();
    for (Office& office : offices_) office.stop(false);
    std::vector<ledger::Seal> seals = read_ledger(world_, validators_);
    // Wallets' housekeeping may still have been on its way, or a switch that awaited a validator.
    const auto is_final = [&] { return calls_.is_covered_by(seals) && has_wanted_format(seals); };
    for (int tries = 0; tries < 5 && !seals.empty() && !is_final(); ++tries) {
      pass(500ms);
      seals = read_ledger(world_, validators_, std::move(seals));
    }
    if (seals.empty()) return;
    const FinalLedger final(world_, seals);
    calls_.check_against(seals, final);
    books_.check_against(final);
    auctions_.check_against(seals, final);
    for (Office& office : offices_) check_kept_rows(report_, office.storage(), seals);
    if (archive_) archive_->check_against(seals);
    world_.leaks.scan_disk(validators_.disk(world_.dice.pick(validators_.present())));
    report_[Count::seals] = seals.size();
    report_[Count::transactions] = seals.back().header.end - seals.front().header.end;
    report_[Count::terms] = validators_.status(validators_.present().front()).order.term;
    if (!report_.violations.empty()) return;
    // Seals went on while the ledger was read, so its last root may soon be too old to prove by.
    const auto newest = read_newest_header(world_, validators_).value_or(seals.back().header);
    LoneFaults(world_, validators_, relays_,
               {{newest.number, newest.root}, std::max(newest.format, final.format())})
        .try_one();
  }

  World world_;
  Report& report_ = world_.report;
  const bool codes_history_ = ledger::is_coded_among(world_.founding.founders());
  Duration answered_within_ = kAnsweredWithin;
  const Duration storm_ =
      codes_history_ ? kStormWithCoding
                     : world_.dice.any_of<Duration>({2s, 3s, 4s, 6s, 6s, 8s, 12s, 30s, 30s});
  Validators validators_{world_};
  HistoryCheck history_{world_, validators_};
  CallCheck calls_{world_};
  Relays relays_{world_, validators_, calls_};
  Stragglers stragglers_{world_, relays_, calls_, storm_};
  Books books_{world_};
  std::deque<Office> offices_;
  Governors governors_{world_, relays_, offices_};
  Auctions auctions_{world_, offices_};
  Faults faults_{world_, validators_, relays_, calls_, offices_};
  std::optional<Group> group_;
  std::optional<Approvals> approvals_;
  std::optional<ArchiveCheck> archive_;
  bool is_stuck_ = false;
};

Report run_seed(size_t validators, uint64_t seed, bool has_light_wallets, bool is_traced,
                bool has_archive = false) {
  Dice dice(~seed);
  const bool everyone_verifies = dice.one_in(4) || validators < 2;
  // A ledger of an earlier format is switched to the current one by its last act.
  constexpr std::array kLater{ledger::Format::v2, ledger::Format::v3, ledger::kCurrentFormat};
  const ledger::Format later = kLater[seed % kLater.size()];
  const ledger::Format format = dice.one_in(3) ? ledger::Format::v1 : later;
  const uint16_t pieces = dice.any_of({1, 8});
  const uint64_t random_seed = dice.next();
  const bool has_group = dice.one_in(3);
  const size_t changes = validators >= 3 && dice.one_in(2) ? dice.below(kWaysToChange) : 0;
  using enum KeyChange;
  const KeyChange key_change =
      has_archive ? dice.any_of({exporter, bank}) : dice.any_of({none, none, none, exporter, bank});
  const Founding& founding =
      founding_for({validators, everyone_verifies, pieces, format, changes, key_change});
  const testing::SeededRandom seeded(random_seed);
  Simulation simulation(founding, seed, has_group, has_light_wallets, is_traced);
  if (has_archive) simulation.add_archive();
  return simulation.run();
}

}  // namespace

Report simulate(size_t validators, uint64_t seed, bool is_traced) {
  return run_seed(validators, seed, /*has_light_wallets=*/false, is_traced);
}

Report simulate_loans(size_t validators, uint64_t seed, bool is_traced) {
  const ledger::Format format = seed % 2 == 0 ? ledger::kCurrentFormat : ledger::Format::v3;
  const bool switches = seed % 4 == 1;
  const Founding& founding =
      founding_for({validators, validators < 2, 1, format, 0, KeyChange::none, switches});
  const testing::SeededRandom seeded(seed);
  return Simulation(founding, seed, /*has_group=*/false, /*has_light_wallets=*/seed % 3 == 0,
                    is_traced)
      .run_loans(switches);
}

Report simulate_archive(size_t validators, uint64_t seed, bool is_traced) {
  return run_seed(validators, seed, /*has_light_wallets=*/seed % 2 == 0, is_traced, true);
}

Report simulate_light(size_t validators, uint64_t seed, bool is_traced) {
  return run_seed(validators, seed, /*has_light_wallets=*/true, is_traced);
}

}  // namespace pledger::sim
