#include "host/backup_round.h"

#include <spdlog/spdlog.h>

#include "service/folder/seed_file.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kBetweenBackupLooks = 2s;
constexpr Duration kBeforeBackupRetry = 1min;
constexpr size_t kBackupsAtOnce = 3;

// The place itself is never made, since a missing one is probably a disk that is not mounted.
Result<> copy_small_files(const fs::path& data, const fs::path& place) {
  std::error_code missing;
  if (!fs::is_directory(place, missing)) return fail("storage", place.string() + " is missing");
  for (const std::string name : {service::kSeedFile, kInvitationsFile}) {
    if (!fs::exists(data / name, missing)) continue;
    const auto own = read_file(data / name);
    PLEDGER_TRY(own);
    if (fs::exists(place / name, missing) || missing) {
      const auto there = read_file(place / name);
      PLEDGER_TRY(there);
      if (*there == *own) continue;
      if (name == service::kSeedFile)
        return fail("storage", place.string() + " has the backups of another host");
    }
    PLEDGER_TRY(write_file(place / name, *own, Access::owner_only));
  }
  return {};
}

// A restored wallet makes no backup until it is confirmed, or it would push the good ones out.
bool has_changes(Account& account) {
  const std::scoped_lock lock(account.mutex);
  return account.changes > 0 && !(account.problem && account.problem->code == "restored");
}

Duration age_of_backup(Account& account, uint64_t now_ms) {
  const std::scoped_lock lock(account.mutex);
  const uint64_t newest_ms = account.backup.newest_ms.value_or(0);
  return std::chrono::milliseconds(newest_ms > now_ms ? now_ms : now_ms - newest_ms);
}

void make_backup(Host& host, Tenant& tenant, const Account::Ptr& account, Callback<Result<>> done) {
  if (!tenant.wallet().ready()) return done(fail("catching_up", "its wallet is catching up"));
  if (tenant.service().awaits_confirmation()) return done(Result<>());
  std::unique_lock lock(account->mutex);
  const uint64_t changes = account->changes;
  lock.unlock();
  const ledger::SealNumber read = tenant.wallet().follower().progress().seal;
  tenant.service().context().backups.make_scheduled(
      [=, &host, hold = tenant.hold(), done = std::move(done)](const auto& status) mutable {
        const std::scoped_lock held(account->mutex);
        account->backup = status;
        if (status.problem) return done(fail(*status.problem));
        account->folder.set(MemberFolder::Flag::backed_up);
        host.on_backed_up(account->seat, read);
        account->changes -= changes;
        if (account->changes == 0) account->folder.clear(MemberFolder::Flag::changed);
        done(Result<>());
      });
}

}  // namespace

void BackupRound::start() {
  if (!schedule_.folder.empty()) loop_.post([this] { look(); });
}

BackupRound::Status BackupRound::status() {
  Status status{.lag = Duration::max()};
  if (schedule_.folder.empty()) return status;
  premises_.reading.call([&] {
    status = {loop_.now() - own_files_copied_at_,
              has_mail_failed_ || (own_problem_ && !own_problem_->code.empty())};
    for (const auto& [seat, due] : due_) {
      status.lag = std::max(status.lag, loop_.now() - due.noticed_at);
      status.is_failing |= due.has_failed;
    }
  });
  return status;
}

void BackupRound::look() {
  const Instant now = loop_.now();
  loop_.after(kBetweenBackupLooks, [this] { look(); });
  copy_own_files();
  std::map<Seat, Due> before = std::exchange(due_, {});
  queue_.clear();
  for (const Account::Ptr& account : roster_.all()) {
    const auto known = before.find(account->seat);
    const bool is_under_way = known != before.end() && known->second.next_try == Instant::max();
    if (!is_under_way && !has_changes(*account)) continue;
    const Due& due = due_[account->seat] =
        known != before.end()
            ? known->second
            : Due{account, now,
                  now + schedule_.interval - age_of_backup(*account, loop_.unix_time_ms())};
    if (due.next_try <= now) queue_.push_back(account->seat);
  }
  std::ranges::sort(queue_, {}, [this](Seat seat) { return due_.at(seat).next_try; });
}

void BackupRound::copy_own_files() {
  if (std::exchange(is_copying_own_files_, true)) return;
  offload(premises_.backing_up, loop_,
          std::bind_front(copy_small_files, premises_.config.common.data, schedule_.folder),
          [this](const Result<>& copied) {
            is_copying_own_files_ = false;
            if (!copied) {
              if (!own_problem_ || own_problem_->message != copied.error().message)
                spdlog::warn("no backup can be made: {}", copied.error().message);
              own_problem_ = copied.error();
              return;
            }
            own_problem_.reset();
            own_files_copied_at_ = loop_.now();
            begin_some();
            back_up_mail();
          });
}

void BackupRound::back_up_mail() {
  Mailroom& mailroom = premises_.host->mailroom();
  const Mailroom::Status status = mailroom.status();
  if (loop_.now() < next_mail_backup_ || !status.is_level || status.awaiting_past > 0) return;
  next_mail_backup_ = Instant::max();
  const auto on_copied = [this](const Result<>& copied) {
    has_mail_failed_ = !copied;
    if (!copied) spdlog::warn("the backup of mail.db failed: {}", copied.error().message);
    const Duration interval = premises_.config.mail_backup_interval;
    next_mail_backup_ = loop_.now() + (copied ? interval : std::min<Duration>(interval, 15min));
  };
  const fs::path staged = premises_.config.common.data / "mail-backup-under-way.db";
  mailroom.store().back_up(staged, [=, this](const Result<>& made) {
    const auto copy = [=, to = schedule_.folder / kMailFile,
                       stop = premises_.stopping.get_token()] {
      Result<> copied = made.and_then([&] {
        return copy_large_file(staged, to, Access::owner_only,
                               [&] { return stop.stop_requested(); });
      });
      std::error_code replaced_next_time;
      fs::remove(staged, replaced_next_time);
      return copied;
    };
    offload(premises_.backing_up, loop_, copy, on_copied);
  });
}

void BackupRound::begin_some() {
  if (own_problem_ || !premises_.host->mailroom().status().is_level) return;
  for (; under_way_ < kBackupsAtOnce && !queue_.empty(); queue_.pop_front()) {
    ++under_way_;
    Due& due = due_.at(queue_.front());
    due.next_try = Instant::max();
    back_up(due.account, [this, account = due.account](const Result<>& made) {
      --under_way_;
      if (const auto ended = due_.find(account->seat); ended != due_.end() && !made) {
        spdlog::warn("member {}: its backup failed: {}", account->label, made.error().message);
        ended->second.has_failed = true;
        ended->second.next_try =
            loop_.now() + std::min<Duration>(schedule_.interval, kBeforeBackupRetry);
      }
      if (made) due_.erase(account->seat);
      begin_some();
    });
  }
}

void BackupRound::back_up(const Account::Ptr& account, Callback<Result<>> done) {
  // It reports when its last copy goes, so a wallet that is closed meanwhile ends it too.
  struct Report {
    ~Report() {
      if (!stop.stop_requested()) loop.post(std::bind_front(std::move(done), result));
    }
    Loop& loop;
    std::stop_token stop;
    Callback<Result<>> done;
    Result<> result = fail("busy", "its wallet was closed meanwhile");
  };
  const auto report =
      std::make_shared<Report>(loop_, premises_.stopping.get_token(), std::move(done));
  const auto end = [report](Result<> result) { report->result = std::move(result); };
  premises_.backing_up.run([this, account, end] {
    if (const Result<> made = make_folders(account->folder.backups()); !made) return end(made);
    Tenant::visit(premises_, *account, [this, account, end](const Result<Tenant*>& tenant) {
      tenant ? make_backup(*premises_.host, **tenant, account, end) : end(fail(tenant.error()));
    });
  });
}

}  // namespace pledger::host
