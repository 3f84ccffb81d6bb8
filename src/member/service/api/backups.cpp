#include "service/api/backups.h"

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "base/check.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kBetweenScheduleChecks = 500ms;
constexpr Duration kBeforeRetry = 1min;
constexpr Duration kLeastPatience = 30s;  // With one try, which otherwise has its interval.
constexpr const char* kStagingFolder = "backup-under-way";

void discard(const fs::path& folder) {
  std::error_code ignored;
  fs::remove_all(folder, ignored);
}

// A thread that waits on a hung mount can be neither stopped nor joined. So `work` gets one of its
// own, which is left behind if it does not end soon after `stop`. It must own all that it uses.
std::optional<Backups::Status> unless_it_hangs(std::packaged_task<Backups::Status()> work,
                                               const std::stop_token& stop) {
  std::future<Backups::Status> status = work.get_future();
  std::thread thread(std::move(work));
  for (bool is_last_wait = false; !is_last_wait;) {
    is_last_wait = stop.stop_requested();
    if (status.wait_for(1s) == std::future_status::ready) {
      thread.join();
      return status.get();
    }
  }
  thread.detach();
  return std::nullopt;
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
      setup_(std::move(setup)),
      status_(setup_.kept_by_host.value_or(Status())) {
  if (schedule().folder.empty() || setup_.kept_by_host) return;
  PLEDGER_CHECK(setup_.worker != nullptr);
  update_after([](const BackupFolder&) { return Result<>{}; });
  watch();
}

void Backups::make(const fs::path& folder, Callback<Result<>> done) {
  auto finish = [this, folder, done = std::move(done)](const Result<>& copied) mutable {
    auto mark = [seed = seed_, folder, copied] {
      Result<> marked = copied.and_then([&] { return finish_backup(folder, seed); });
      if (!marked) discard(folder);  // Half a backup must not pass for one.
      return marked;
    };
    offload(workers_, loop_, std::move(mark), lifetime_.guard(std::move(done)));
  };
  auto begin = [data = data_, folder] {
    discard(folder);
    return begin_backup(data, folder);
  };
  offload(
      workers_, loop_, std::move(begin),
      lifetime_.guard([this, folder, finish = std::move(finish)](const Result<>& begun) mutable {
        if (!begun) return finish(begun);
        wallet_.store().back_up(folder / kStoreFile, lifetime_.guard(std::move(finish)));
      }));
}

std::optional<Duration> Backups::age() const {
  if (!status_.newest_ms) return std::nullopt;
  const uint64_t now_ms = loop_.unix_time_ms();
  return std::chrono::milliseconds(now_ms - std::min(now_ms, *status_.newest_ms));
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

// A restored wallet makes none until it is confirmed, or its store would become the newest backup
// and push the good ones out. It may learn that it was restored only as it catches up.
bool Backups::is_due() const {
  if (working_since_ || loop_.now() < retry_at_) return false;
  if (!wallet_.ready() || restore_.is_unconfirmed()) return false;
  const bool was_clock_set_back = status_.newest_ms > loop_.unix_time_ms();
  return !age() || *age() >= schedule().interval || was_clock_set_back;
}

void Backups::make_scheduled(Callback<const Status&> done) {
  done_ = std::move(done);
  working_since_ = loop_.now();
  const fs::path staging = data_ / kStagingFolder;
  make(staging, [this, staging, time_ms = loop_.unix_time_ms()](const Result<>& made) {
    if (!made) return on_failure(made.error());
    update_after([=, kept = schedule().kept, stop = setup_.stop](const BackupFolder& place) {
      return place.add(staging, time_ms, kept, stop);
    });
  });
}

// Does `work` in the second place, and then reads the status from what is really there.
template <class Work>
void Backups::update_after(Work work) {
  working_since_ = loop_.now();
  auto look = [place = BackupFolder(schedule().folder, data_), work = std::move(work),
               now_ms = loop_.unix_time_ms()] {
    Status status;
    if (const Result<> worked = work(place); !worked) status.problem = worked.error();
    const auto times = place.times();
    if (!times) status.problem = times.error();
    // A backup that a wrong clock dated in the future must not delay the next one.
    for (const uint64_t time_ms : times.value_or(std::vector<uint64_t>{})) {
      if (time_ms <= now_ms) status.newest_ms = time_ms;
    }
    status.shares_disk = place.shares_the_wallets_disk();
    return status;
  };
  auto finish = [look = std::move(look), stop = setup_.stop, staging = data_ / kStagingFolder] {
    const auto status = unless_it_hangs(std::packaged_task<Status()>(look), stop);
    discard(staging);
    return status.value_or(Status());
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
