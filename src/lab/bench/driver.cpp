#include "bench/driver.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <numeric>
#include <ranges>
#include <set>

#include "bench/cpu_meter.h"
#include "bench/hosting.h"
#include "bench/meeting.h"
#include "bench/overture.h"
#include "bench/prepared_stores.h"
#include "bench/shares.h"
#include "net/worker_pool.h"

namespace pledger::bench {
namespace {

using namespace std::chrono_literals;

// Syncs mostly wait, so there are many more threads than cores.
constexpr unsigned kDiskThreads = 64;
constexpr auto kPatienceForReady = 15min;
constexpr size_t kMostShown = 10;
constexpr auto kNoticeToLanes = 100ms;
// So few wallets' detail files load nothing, and a small run should not wait half a minute.
constexpr size_t kMostWithoutQuietSeals = 128;

Instant now() { return std::chrono::floor<Duration>(std::chrono::steady_clock::now()); }

std::filesystem::path measures_beside(const std::filesystem::path& results) {
  return results.string() + ".measures";
}

class Driver {
 public:
  Driver(const cluster::Layout& layout, const Workload& workload, const PlayOptions& options,
         const PlayObservers& observers, const Roster& roster, std::vector<MemberId> parties)
      : layout_(layout),
        workload_(workload),
        options_(options),
        observers_(observers),
        roster_(roster),
        parties_(std::move(parties)) {}

  ~Driver() { stop(); }

  Result<> open() {
    const Instant began = now();
    // The steps after the last request need every wallet open.
    if (options_.restarted_wallets > 0 && options_.restart_at_s + 1 > span_s())
      return fail("bad_option", "--restart-at must be a second before the last request, or sooner");
    const auto seeds = layout_.read_seeds();
    PLEDGER_TRY(seeds);
    // Members after the workload's are left to others, such as the promise check.
    if (seeds->size() < traffic_.size()) {
      return fail("bad_workload", "the cluster was laid out for a workload with other members");
    }
    const auto commons = prepare(*seeds);
    PLEDGER_TRY(commons);
    stage_ = std::make_unique<Stage>(
        layout_, workload_, options_, roster_, *seeds, *commons, disk_, scanning_,
        Provers{metered_cpu_provers_, proof::MockProver()},
        Provers{metered_delay_provers_, proof::MockProver(proof::CpuCost::zero())}, results_,
        last_quiet_seal_);
    spdlog::info("waiting for {} wallets to catch up with the cluster", parties_.size());
    PLEDGER_TRY(open_wallets());
    if (hosting_) PLEDGER_TRY(hosting_->start(kPatienceForReady));
    if (!finish_steps(kPatienceForReady)) return fail("not_ready", "the wallets did not catch up");
    spdlog::info("this driver's wallets have caught up");
    measures_.ready_ms = (now() - began) / 1ms;
    return {};
  }

  void play(Instant start) {
    const Duration patience = std::chrono::seconds(options_.patience_s);
    std::this_thread::sleep_until(start - kNoticeToLanes);
    stage_->steps_left = std::transform_reduce(parties_.begin(), parties_.end(), size_t{0},
                                               std::plus{}, [&](auto id) { return traffic_[id]; });
    for (auto& lane : lanes_) lane->loop().post([&lane, start] { lane->play(start); });
    if (hosting_) hosting_->begin_counting();
    std::this_thread::sleep_until(start);
    CpuMeter meter({getpid()});
    if (observers_.on_start)
      observers_.on_start(start, [this] { return gather(&Lane::feed_sources); });
    std::this_thread::sleep_until(start + std::chrono::duration<double>(span_s()));
    const bool is_answered = finish_steps(patience);
    measures_.drivers = meter.read();
    if (hosting_) {
      HostUse& use = measures_.hosts.emplace_back(hosting_->use());
      use.process = measures_.drivers;
      use.proving_ms = metered_cpu_provers_.used_ms() + metered_delay_provers_.used_ms();
    }
    if (observers_.on_answered) observers_.on_answered();

    // Other drivers' parties may still be sending grants, as a bank with a long file is.
    await_others();
    if (workload_.has_payments()) {
      if (is_answered) await_decisions(patience);
      await_others();
    }
    count();  // Reading the balances opens every wallet, which is no part of the workload.
    if (is_answered) {
      stage_->steps_left = parties_.size();
      for (auto& lane : lanes_) lane->loop().post([&lane] { lane->read_closings(); });
      finish_steps(patience);
    }
    if (observers_.on_finished) observers_.on_finished();
  }

  Played finish() {
    stop();
    return {std::move(results_), std::move(measures_)};
  }

  // Returns a moment soon after all drivers have come this far.
  Result<Instant> meet_others() const {
    if (options_.meet_at.empty()) return now() + kNoticeToLanes;
    const auto place = net::parse_address(options_.meet_at);
    PLEDGER_TRY(place);
    const auto office = layout_.read_office();
    PLEDGER_TRY(office);
    const auto start =
        meet({.place = *place,
              .authority = *office,
              .drivers = options_.drivers + options_.is_guest,
              .patience = Meeting{}.patience + std::chrono::seconds(options_.patience_s),
              .check_others = observers_.check_others},
             options_.driver + options_.is_guest);
    PLEDGER_TRY(start);
    return now() + std::chrono::duration_cast<Duration>(*start - std::chrono::system_clock::now());
  }

 private:
  double span_s() const { return workload_.last_at_s(); }
  bool is_host() const {
    return !parties_.empty() && roster_.modes[parties_.front()] == Mode::hosted &&
           !is_served(layout_, workload_.name_of(parties_.front()));
  }

  // The ledger closes its quiet seals while the stores are being prepared.
  Result<std::shared_ptr<wallet::Commons>> prepare(std::span<const notes::Seed> seeds) {
    std::vector<MemberId> own = parties_;
    std::erase_if(own,
                  [&](MemberId party) { return is_served(layout_, workload_.name_of(party)); });
    if (own.empty()) return nullptr;
    auto endpoints = cluster::endpoints_of(layout_, workload_.name_of(own.front()));
    PLEDGER_TRY(endpoints);
    Overture overture(layout_.charter(), std::move(*endpoints), last_old_seal_, last_quiet_seal_);
    spdlog::info("preparing the stores of {} wallets", own.size());
    const auto old = prepare_stores(layout_, workload_, roster_, seeds, options_.history, own);
    PLEDGER_TRY(old);
    if (is_host()) PLEDGER_TRY(prepare_mail(layout_, options_.driver, *old->last));
    spdlog::info("the stores are prepared; waiting for the ledger");
    return overture.await(old->last->header, kPatienceForReady).map([&] { return old->commons; });
  }

  void count() {
    for (auto& lane : lanes_) lane->loop().call([&] { measures_.add(lane->measures()); });
    if (hosting_) measures_.add({.feed = hosting_->feed()});
  }

  void await_others() const {
    const auto met = meet_others();
    if (!met) return spdlog::error("{}", met.error().message);
    std::this_thread::sleep_until(*met);  // Or the next meeting could be taken for this one.
    // A served wallet may lag a seal, and drivers that do not meet can only guess.
    const bool has_not_met = options_.drivers > 1 && options_.meet_at.empty();
    const cluster::Addresses& addresses = layout_.addresses();
    if (has_not_met || !addresses.wallets.empty() || !addresses.hosts.empty())
      std::this_thread::sleep_for(5s);
  }

  // Every payment has committed by now, so a bank that has caught up has seen all of its own.
  void await_decisions(Duration patience) {
    for (auto& lane : lanes_) lane->loop().call([&] { lane->catch_up(); });
    if (!finish_steps(patience)) return;
    for (auto& lane : lanes_) lane->loop().call([&] { lane->await_decisions(); });
    finish_steps(patience);
  }

  template <class T>
  std::vector<T> gather(std::vector<T> (Lane::*ask)() const) const {
    std::vector<T> all;
    for (const auto& lane : lanes_) {
      lane->loop().call([&] { std::ranges::move((*lane.*ask)(), back_inserter(all)); });
    }
    return all;
  }

  Result<> open_wallets() {
    // The busiest parties would need hundreds of cores.
    const auto middle =
        std::ranges::find_if(parties_, [&](MemberId party) { return traffic_[party] <= span_s(); });
    const std::set<MemberId> on_cpu(
        middle, std::ranges::next(middle, options_.cpu_prover_wallets, parties_.end()));
    const auto open_group = [&](Lane& lane, const std::vector<MemberId>& group) -> Result<> {
      for (const MemberId party : group) {
        Result<> opened;
        const bool cpu_prover = !options_.delay_prover || on_cpu.contains(party);
        lane.loop().call([&] {
          opened = is_served(layout_, workload_.name_of(party)) ? lane.open_served(party)
                                                                : lane.open(party, cpu_prover);
        });
        PLEDGER_TRY(opened);
      }
      return {};
    };
    const auto groups = split(parties_, traffic_, std::min<size_t>(threads_, parties_.size()));
    while (lanes_.size() < groups.size()) lanes_.push_back(std::make_unique<Lane>(*stage_));
    if (is_host()) {
      auto hosting = Hosting::open(*stage_, lanes_);
      PLEDGER_TRY(hosting);
      hosting_ = std::move(*hosting);
      stage_->host = &hosting_->host();
    }
    std::vector<std::future<Result<>>> openings;
    openings.reserve(groups.size());
    for (size_t lane = 0; lane < groups.size(); ++lane) {
      openings.push_back(
          std::async(std::launch::async, open_group, std::ref(*lanes_[lane]), groups[lane]));
    }
    for (auto& opening : openings) PLEDGER_TRY(opening.get());
    return {};
  }

  // Gives up once no step has been taken for `patience`.
  bool finish_steps(Duration patience) {
    size_t seen = stage_->steps_left;
    Instant deadline = now() + patience;
    while (seen > 0 && now() < deadline) {
      std::this_thread::sleep_for(20ms);
      if (std::exchange(seen, stage_->steps_left) != seen) deadline = now() + patience;
    }
    if (seen == 0) return true;
    spdlog::error("gave up on {} wallets or requests", seen);
    for (const std::string& line : gather(&Lane::describe_stuck) | std::views::take(kMostShown)) {
      spdlog::error("{}", line);
    }
    return false;
  }

  void stop() {
    for (auto& lane : lanes_) lane->loop().stop();
    if (hosting_) hosting_->stop();
    for (auto* pool : {&disk_, &scanning_, &cpu_provers_, &delay_provers_}) pool->stop();
  }

  const cluster::Layout& layout_;
  const Workload& workload_;
  const PlayOptions& options_;
  const PlayObservers& observers_;
  const Roster& roster_;
  const std::vector<size_t>& traffic_ = roster_.traffic;
  const std::vector<MemberId> parties_;
  const ledger::SealNumber last_old_seal_ = 1 + store::filler_seals(options_.history.notes);
  // A light wallet turns to summaries only once it has read a seal.
  const ledger::SealNumber last_quiet_seal_ =
      last_old_seal_ +
      (traffic_.size() > kMostWithoutQuietSeals ? kQuietSeals : options_.roster.light > 0);
  const unsigned threads_ = options_.lanes == 0 ? usable_cores() : options_.lanes;
  Results results_{workload_};
  Measures measures_;
  net::WorkerPool disk_{"disk", kDiskThreads};
  net::WorkerPool scanning_{"scan", usable_cores()};
  net::WorkerPool cpu_provers_{"prove", options_.cores_for_proofs(), net::Priority::low};
  // These stand for cores that each party has to itself, which other parties could not starve.
  net::WorkerPool delay_provers_{"prove-delay", usable_cores()};
  MeteredWorkers metered_cpu_provers_{cpu_provers_};
  MeteredWorkers metered_delay_provers_{delay_provers_};
  std::unique_ptr<Stage> stage_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  std::unique_ptr<Hosting> hosting_;
};

}  // namespace

Result<Played> play(const cluster::Layout& layout, const Workload& workload,
                    const PlayOptions& options, const PlayObservers& observers) {
  if (options.driver >= options.drivers || options.drivers > workload.opening.members.size()) {
    return fail("bad_option", "drivers count from 0, and each needs a party to play");
  }
  const auto roster = make_roster(workload, options.roster);
  PLEDGER_TRY(roster);
  const auto parties = share_of(layout, workload, *roster, options);
  PLEDGER_TRY(parties);
  Driver driver(layout, workload, options, observers, *roster, *parties);
  PLEDGER_TRY(driver.open());
  const auto start = driver.meet_others();
  PLEDGER_TRY(start);
  const auto unix_time_at_zero = std::chrono::floor<Duration>(
      std::chrono::system_clock::now().time_since_epoch() - now().time_since_epoch());
  const Instant due(std::chrono::seconds(options.start_at_unix_s) - unix_time_at_zero);
  if (options.start_at_unix_s > 0 && due < *start) spdlog::warn("it is too late for --start-at");
  const Instant chosen = std::max(*start + std::chrono::seconds(options.notice_s), due);
  spdlog::info(
      "the wallets are ready; the clock starts at Unix time {:.3f}",
      std::chrono::duration<double>(unix_time_at_zero + chosen.time_since_epoch()).count());
  driver.play(chosen);
  return driver.finish();
}

Result<> write_played(const std::filesystem::path& file, const Workload& workload,
                      const Played& played) {
  PLEDGER_TRY(write_results(file, workload, played.results));
  return write_measures(measures_beside(file), played.measures);
}

Result<Played> read_played(std::span<const std::filesystem::path> files, const Workload& workload) {
  auto results = read_results(files, workload);
  PLEDGER_TRY(results);
  Played played{std::move(*results), {}};
  for (const std::filesystem::path& file : files) {
    const auto part = read_measures(measures_beside(file));
    PLEDGER_TRY(part);
    played.measures.add(*part);
  }
  return played;
}

}  // namespace pledger::bench
