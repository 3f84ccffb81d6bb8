#include "service/api/backups.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "service/folder/unless_it_hangs.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kBetweenScheduleChecks = 500ms;
constexpr Duration kBeforeRetry = 1min;
constexpr Duration kLeastPatience = 30s;  // With one try, which otherwise has its interval.
constexpr const char* kStagingFolder = "backup-under-way";
constexpr std::string_view kDescentTable = "backup_descent.1";  // It has one row, with no key.

void discard(const fs::path& folder) {
  std::error_code ignored;
  fs::remove_all(folder, ignored);
}

Result<> add_departure(const std::optional<wallet::Departure>& departure, const fs::path& folder,
                       const notes::Seed& seed) {
  if (!departure) return {};
  return open_store_file(folder, seed, {}, {.is_copy = true}).and_then([&](const auto& copy) {
    return departure->add_to(*copy);
  });
}

}  // namespace

Backups::Backups(Loop& loop, wallet::Wallet& wallet, const Restore& restore, Workers& workers,
                 const notes::Seed& seed, fs::path data, Setup setup)
    : loop_(loop),
      wallet_(wallet),
      restore_(restore),
      workers_(workers),
      seed_(seed),
      data_(std::move(data)),
      setup_(std::move(setup)) {
  if (schedule().folder.empty() || setup_.kept_by_host) return;
  PLEDGER_CHECK(setup_.worker != nullptr);
  update_after(nullptr);
  watch();
}

// The copy waits until this is durable, so no crash leaves a backup that the store does not know.
Result<Descent> Backups::note_in_store(uint64_t time_ms) {
  const auto saved = wallet_.store().get_as<Descent>(kDescentTable, {});
  PLEDGER_TRY(saved);
  Descent descent = saved->value_or(Descent());
  descent.note(time_ms, wallet_.ready());
  wallet_.store().put(kDescentTable, {}, encode(descent));
  return descent;
}

// A restore takes the last name, which must not be that of an old image.
Result<> Backups::check_may_follow(const Result<std::vector<uint64_t>>& times) const {
  if (times && times->empty()) return {};
  const auto saved = wallet_.store().get_as<Descent>(kDescentTable, {});
  PLEDGER_TRY(saved);
  Result<> known =
      times ? saved->value_or(Descent()).check_covers(times->back())
            : fail("catching_up",
                   "this store may be older than its backups, and " + schedule().folder.string() +
                       " cannot be read. It makes none until it has caught up with the ledger");
  return known || !wallet_.ready() ? known : restore_.check_confirmed();
}

void Backups::make(const fs::path& folder, Callback<Result<>> done) {
  const auto time_ms = time_of_backup(folder.filename());
  if (!time_ms) return copy_to(folder, std::move(done), wallet_.follower().departure());
  // The operator may put it among the scheduled ones.
  auto follow = [this, folder, time_ms = *time_ms,
                 done = std::move(done)](const Result<std::vector<uint64_t>>& times) mutable {
    if (Result<> may = check_may_follow(times); !may) return done(std::move(may));
    (void)note_in_store(time_ms);  // A store that cannot be read fails in the copy.
    copy_to(folder, std::move(done));
  };
  if (schedule().folder.empty() || (wallet_.ready() && !restore_.is_unconfirmed()))
    return follow({});
  // The status will not do, since the folder may have been mounted after the last look.
  auto look = [place = BackupFolder(schedule().folder, setup_.sealed_seed)] {
    std::stop_source impatient;
    impatient.request_stop();
    return unless_it_hangs([place] { return place.times(); }, impatient.get_token());
  };
  offload(workers_, loop_, std::move(look), lifetime_.guard(std::move(follow)));
}

void Backups::copy_to(const fs::path& folder, Callback<Result<>> done,
                      std::optional<wallet::Departure> departure) {
  auto finish = [this, folder, departure, done = std::move(done)](const Result<>& copied) mutable {
    auto mark = [seed = seed_, folder, departure, copied] {
      Result<> marked =
          copied.and_then([&] { return add_departure(departure, folder, seed); }).and_then([&] {
            return finish_backup(folder, seed);
          });
      if (!marked) discard(folder);  // Half a backup must not pass for one.
      return marked;
    };
    offload(workers_, loop_, std::move(mark), lifetime_.guard(std::move(done)));
  };
  auto begin = [data = data_, sealed_seed = setup_.sealed_seed, folder] {
    discard(folder);
    return begin_backup(data, sealed_seed, folder);
  };
  offload(
      workers_, loop_, std::move(begin),
      lifetime_.guard([this, folder, finish = std::move(finish)](const Result<>& begun) mutable {
        if (!begun) return finish(begun);
        wallet_.store().back_up(folder / kStoreFile, lifetime_.guard(std::move(finish)));
      }));
}

std::optional<Duration> Backups::age() const {
  const std::optional<uint64_t> newest_ms = status().newest_ms;
  if (!newest_ms) return std::nullopt;
  const uint64_t now_ms = loop_.unix_time_ms();
  return std::chrono::milliseconds(now_ms - std::min(now_ms, *newest_ms));
}

void Backups::watch() {
  if (is_due()) make_scheduled();
  const Duration patience = std::max<Duration>(schedule().interval, kLeastPatience);
  if (working_since_ && loop_.now() - *working_since_ > patience) {
    working_since_ = loop_.now();
    status_.problem = {"storage", "the backup has not ended in time: check that " +
                                      schedule().folder.string() + " answers"};
    spdlog::warn("{}", status_.problem->message);
  }
  loop_.after(kBetweenScheduleChecks, lifetime_.guard([this] { watch(); }));
}

bool Backups::has_waited_enough() const {
  constexpr Duration kPatienceForQuorum = 2s;  // Longer than an election.
  return wallet_.ready() || wallet_.client().longest_wait() >= kPatienceForQuorum ||
         loop_.now() - opened_at_ >= std::max<Duration>(schedule().interval, kLeastPatience);
}

// A restored wallet makes none until it is confirmed, or its store would become the newest backup
// and push the good ones out.
bool Backups::is_due() const {
  if (working_since_ || loop_.now() < retry_at_) return false;
  if (!has_waited_enough() || restore_.is_unconfirmed()) return false;
  const bool was_clock_set_back = status_.newest_ms > loop_.unix_time_ms();
  return !age() || *age() >= schedule().interval || was_clock_set_back;
}

void Backups::make_scheduled(Callback<const Status&> done) {
  done_ = std::move(done);
  working_since_ = loop_.now();
  const fs::path staging = data_ / kStagingFolder;
  const uint64_t time_ms = loop_.unix_time_ms();
  const Result<Descent> descent = note_in_store(time_ms);
  if (!descent) return on_failure(descent.error());
  const auto if_in_doubt = wallet_.ready() ? std::nullopt : std::optional(*descent);
  copy_to(staging, [=, this](const Result<>& made) {
    if (!made) return on_failure(made.error());
    update_after([=, kept = schedule().kept, stop = setup_.stop](const BackupFolder& place) {
      return place.add(staging, time_ms, kept, stop, if_in_doubt);
    });
  });
}

// Does `work` in the second place, and then reads the status from what is really there. With no
// work, it checks the backup that an earlier run left.
void Backups::update_after(std::function<Result<>(const BackupFolder&)> work) {
  working_since_ = loop_.now();
  auto look = [place = BackupFolder(schedule().folder, setup_.sealed_seed), work = std::move(work),
               seed = seed_, data = data_, now_ms = loop_.unix_time_ms()]() -> Result<Status> {
    Status status{.shares_disk = place.shares_disk_with(data)};
    if (!work) {
      const auto last = place.last_if_whole(seed, std::nullopt);
      if (last && !*last) return status;
    } else if (const Result<> worked = work(place); !worked) {
      status.problem = worked.error();
    }
    const auto times = place.times();
    if (!times) status.problem = times.error();
    // A backup that a wrong clock dated in the future must not delay the next one.
    for (const uint64_t time_ms : times.value_or(std::vector<uint64_t>{})) {
      if (time_ms <= now_ms) status.newest_ms = time_ms;
    }
    return status;
  };
  auto finish = [look = std::move(look), stop = setup_.stop, staging = data_ / kStagingFolder] {
    const Result<Status> status = unless_it_hangs(look, stop);
    discard(staging);
    return status ? *status : Status{.problem = status.error()};
  };
  offload(*setup_.worker, loop_, std::move(finish), lifetime_.guard([this](Status status) {
    if (status.shares_disk && !status_.shares_disk && !setup_.kept_by_host) {
      spdlog::warn("backup_folder is on the wallet's own disk, and would be lost with it");
    }
    status_ = std::move(status);
    working_since_.reset();
    if (status_.problem) on_failure(*status_.problem);
    if (done_) std::exchange(done_, nullptr)(status_);
  }));
}

void Backups::on_failure(Error error) {
  spdlog::warn("the scheduled backup failed: {}", error.message);
  status_.problem = std::move(error);
  working_since_.reset();
  retry_at_ = loop_.now() + std::min<Duration>(schedule().interval, kBeforeRetry);
  if (done_) std::exchange(done_, nullptr)(status_);
}

}  // namespace pledger::service
