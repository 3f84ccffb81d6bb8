#include "host/backup_round.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "service/folder/unless_it_hangs.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kBetweenRounds = 2s;
// So a large host looks at about thirty quiet members in a second.
constexpr Duration kBetweenLooksForEachMember = 30ms;
constexpr Duration kBeforeBackupRetry = 1min;
constexpr Duration kPatienceForPlace = 30s;
constexpr Duration kPatienceAtStart = 5s;
constexpr size_t kBackupsAtOnce = 3;

Duration age_of(uint64_t time_ms, uint64_t now_ms) {
  return std::chrono::milliseconds(now_ms - std::min(time_ms, now_ms));
}

// A member may go in the middle of a round, and its label's backups may then be another's.
bool is_still_in(const Roster& roster, const Account::Ptr& account) {
  return roster.find(account->label) == account;
}

void count_as_backed_up(Account& account, uint64_t changes) {
  const std::scoped_lock lock(account.mutex);
  account.last_backup_ms = account.backup.newest_ms;
  account.changes -= changes;
  if (account.changes == 0) account.folder.clear(MemberFolder::Flag::changed);
}

// A restored wallet makes no backup until it is confirmed, or it would push the good ones out. That
// cannot happen where the place lacks even the one that its store came from.
void make_backup(Premises& premises, Tenant& tenant, const Account::Ptr& account,
                 bool is_place_behind, const std::function<void(Result<>)>& done) {
  service::Backups& backups = tenant.service().context().backups;
  std::unique_lock lock(account->mutex);
  const uint64_t changes = account->changes;
  lock.unlock();
  if (!is_place_behind && tenant.service().awaits_confirmation()) {
    count_as_backed_up(*account, changes);
    return done({});
  }
  if (!is_place_behind && !backups.has_waited_enough())
    return done(fail("catching_up", "its wallet is catching up"));
  const ledger::SealNumber read =
      tenant.wallet().ready() ? tenant.wallet().follower().progress().seal : 0;
  const uint64_t began_ms = premises.reading.unix_time_ms();
  backups.make_scheduled(
      [=, &premises, hold = tenant.hold()](const service::Backups::Status& status) {
        if (status.problem) return done(fail(*status.problem));
        if (status.newest_ms < began_ms)
          return done(fail("storage", "the backup folder changed meanwhile"));
        premises.host->on_backed_up(account->seat, read);
        premises.in_order.run([=] {
          done(account->folder.note_last_backup(status.newest_ms.value()).map([&] {
            std::unique_lock held(account->mutex);
            account->backup = status;
            held.unlock();
            count_as_backed_up(*account, changes);
          }));
        });
      });
}

}  // namespace

void BackupRound::start() {
  if (schedule_.folder.empty()) return;
  has_backups_file_ = premises_.data.is_set(premises_.data.root() / kHasBackupsFile);
  may_be_image_ = has_backups_file_ && !(invitations_.file().is_known_to_be_latest() &&
                                         roster_.endings().file().is_known_to_be_latest());
  if (!may_be_image_) trust_own_disk();
  const std::future<void> looked = first_look_.value().get_future();
  loop_.post([this] { go_round(); });
  // A takeover must not wait for a folder that may have gone with the last leader's region.
  if (may_be_image_ || premises_.data.of_group() == nullptr) looked.wait_for(kPatienceAtStart);
  if (!may_be_image_) return;
  spdlog::error(
      "the host serves nobody until it has read {}, since its own disk may be an old "
      "image. Mount that folder or, if it is lost, run `pledger host trust-disk`",
      schedule_.folder.string());
}

Result<> BackupRound::check_knows_endings() const {
  if (!may_be_image_) return {};
  return fail("catching_up",
              "the host has restarted, and cannot read its backup folder yet. Its operator must "
              "mount that or, if it is lost, run `pledger host trust-disk`");
}

void BackupRound::trust_own_disk() {
  invitations_.file().vouch();
  roster_.endings().file().vouch();
  may_be_image_ = false;
}

bool BackupRound::record_endings() {
  if (schedule_.folder.empty()) return true;
  const Instant asked = loop_.now();
  std::optional<bool> is_recorded;
  while (!is_stopping_ && loop_.now() < asked + kPatienceAtStart) {
    premises_.reading.call([&] {
      notice_end_of_rehearsal();
      if (own_files_seen_at_ < asked) return update_own_files();
      is_recorded = own_files_level_at_ >= asked;
    });
    if (is_recorded) break;
    std::this_thread::sleep_for(10ms);
  }
  return is_recorded.value_or(false);
}

void BackupRound::stop() {
  is_stopping_ = true;
  taking_in_.stop();
}

BackupRound::Status BackupRound::status() {
  Status status{.lag = Duration::max()};
  if (schedule_.folder.empty()) return status;
  premises_.reading.call([&] {
    const Instant now = loop_.now();
    const bool hangs = now - updating_own_files_since_.value_or(now) > kPatienceForPlace;
    status = {now - own_files_level_at_, hangs || has_mail_failed_ || news_problem_ ||
                                             (own_problem_ && !own_problem_->code.empty())};
    for (const auto& [seat, watch] : watches_) {
      status.lag = std::max(status.lag, now - watch.level_at);
      status.is_failing |= watch.has_failed;
    }
  });
  return status;
}

BackupPlace BackupRound::place() const {
  return {premises_.config,
          premises_.data,
          premises_.materials.seed,
          {premises_.materials.sealed_seed, invitations_.file().sealed(),
           roster_.endings().file().sealed()},
          roster_.endings().get(),
          {may_be_rehearsal_, may_be_image_}};
}

template <class Work, class Done>
void BackupRound::in_place(Work work, Done done) {
  offload(
      premises_.backing_up, loop_,
      [work = std::move(work), stop = premises_.stopping.get_token()] {
        return service::unless_it_hangs(work, stop);
      },
      std::move(done));
}

Instant BackupRound::due_at(Account& account) const {
  const std::scoped_lock lock(account.mutex);
  if (account.changes == 0) return Instant::max();
  if (may_be_rehearsal_) return last_round_at_;  // The change may be a confirmation.
  const uint64_t last_ms = account.last_backup_ms.value_or(0);
  const uint64_t now_ms = loop_.unix_time_ms();
  const bool was_clock_set_back = last_ms > now_ms;
  const Duration left = schedule_.interval - age_of(last_ms, now_ms);
  return last_round_at_ + (was_clock_set_back ? Duration{} : std::max(left, Duration{}));
}

// If the file stays, the same change ends the rehearsal again.
void BackupRound::end_rehearsal() {
  if (!may_be_rehearsal_.exchange(false)) return;
  spdlog::info("this rebuilt host has been changed, and so takes the backup folder over");
  std::error_code ignored;
  fs::remove(premises_.config.common.data / kAsRebuiltFile, ignored);
}

void BackupRound::notice_end_of_rehearsal() {
  if (may_be_rehearsal_ &&
      as_rebuilt_ != digest_of_host(*invitations_.file().sealed(),
                                    *roster_.endings().file().sealed(),
                                    roster_.all().size() + roster_.unreadable().size())) {
    end_rehearsal();
  }
}

void BackupRound::go_round() {
  const Instant before = std::exchange(last_round_at_, loop_.now());
  loop_.after(kBetweenRounds, [this] { go_round(); });
  notice_end_of_rehearsal();
  update_own_files();
  std::map<Seat, Watch> known = std::exchange(watches_, {});
  queue_.clear();
  for (const Account::Ptr& account : roster_.all()) {
    watches_.insert(known.extract(account->seat));
    const Watch& watch = watches_.try_emplace(account->seat, account, before).first->second;
    const Instant due = std::max(watch.retry_at, std::min(watch.next_look, due_at(*account)));
    if (!watch.is_under_way && due <= last_round_at_)
      queue_.emplace(watch.next_look, account->seat);
  }
}

void BackupRound::update_own_files() {
  if (updating_own_files_since_) return;
  updating_own_files_since_ = loop_.now();
  look_at_own_files(2);  // One for removals, one for invitations, and one to see that none is left.
}

void BackupRound::look_at_own_files(int more_looks) {
  const auto on_found = [=, this](const Result<BackupPlace::Found>& found) {
    const bool has_endings = found && (!found->news.removals.empty() || found->news.invitations);
    if (found && !has_endings) trust_own_disk();
    if (found && found->news.empty()) news_problem_.reset();
    if (!found || found->news.empty()) return on_own_files(found);
    offload(
        taking_in_, loop_,
        [this, news = found->news] { return attempt_to_answer([&] { return take_in(news); }); },
        [=, this](const Result<>& taken) {
          if (!taken && (!news_problem_ || news_problem_->message != taken.error().message))
            spdlog::warn("the host lacks what its backups have: {}", taken.error().message);
          news_problem_ = taken ? std::nullopt : std::optional(taken.error());
          has_endings&& more_looks > 0 ? look_at_own_files(more_looks - 1) : on_own_files(found);
        });
  };
  in_place([place = place()] { return place.update_own_files(); }, on_found);
}

Result<> BackupRound::take_in(const BackupPlace::News& news) {
  for (const Endings::Wallet& wallet : news.removals) PLEDGER_TRY(roster_.repeat_removal(wallet));
  if (news.invitations) PLEDGER_TRY(invitations_.merge(*news.invitations));
  Result<> all;
  for (const std::string& label : news.members) {
    if (is_stopping_) break;
    if (const Result<> back = roster_.bring_back(label); !back)
      all = fail(back.error().code, label + " is not restored: " + back.error().message);
  }
  return all;
}

void BackupRound::on_own_files(const Result<BackupPlace::Found>& found) {
  const Instant began = std::exchange(updating_own_files_since_, std::nullopt).value();
  own_files_seen_at_ = began;
  if (auto first = std::exchange(first_look_, std::nullopt)) first->set_value();
  if (!found) {
    if (!own_problem_ || own_problem_->message != found.error().message)
      spdlog::warn("no backup can be made: {}", found.error().message);
    own_problem_ = found.error();
    return;
  }
  const bool is_back = std::exchange(own_problem_, std::nullopt).has_value();
  for (auto& [seat, watch] : watches_) {
    if (is_back || found->was_empty) watch.next_look = watch.retry_at = {};
  }
  if (found->news.empty() && !found->is_behind) own_files_level_at_ = began;
  is_place_left_alone_ = found->is_left_alone;
  for (const auto& [label, sealed_seed] : found->in_doubt) {
    if (roster_.in_doubt()->contains(label)) continue;
    spdlog::warn(
        "member {0}: only old backups have it, and it may have been removed. Run "
        "`pledger host restore {0}` or `pledger host remove {0}`",
        label);
  }
  roster_.set_in_doubt(found->in_doubt);
  if (!is_place_left_alone_ && !std::exchange(has_backups_file_, true)) note_has_backups();
  if (!found->has_mail && !has_mail_failed_ && next_mail_backup_ != Instant::max())
    next_mail_backup_ = {};
  begin_some();
  if (!is_place_left_alone_) back_up_mail();
}

void BackupRound::note_has_backups() {
  offload(
      premises_.in_order, loop_,
      [data = premises_.data] { return data.note(data.root() / kHasBackupsFile, {}); },
      [this](const Result<>& written) { has_backups_file_ = written.has_value(); });
}

void BackupRound::back_up_mail() {
  Mailroom& mailroom = premises_.host->mailroom();
  const Mailroom::Status status = mailroom.status();
  if (loop_.now() < next_mail_backup_ || !status.is_level || status.awaiting_past > 0) return;
  next_mail_backup_ = Instant::max();
  const auto on_copied = [this](const Result<>& copied) {
    has_mail_failed_ = !copied;
    // The mailroom reports damage, in words that blame no wallet.
    if (!copied && !premises_.host->mailroom().store().storage()->damage())
      spdlog::warn("the backup of mail.db failed: {}", copied.error().message);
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
    in_place(copy, on_copied);
  });
}

// Wallets take requests once the host is level, and also while the ledger is out of reach.
void BackupRound::begin_some() {
  const Mailroom::Status mail = premises_.host->mailroom().status();
  if (own_problem_ || !(mail.is_level || mail.obstacle)) return;
  while (under_way_ < kBackupsAtOnce && !queue_.empty()) {
    Watch& watch = watches_.at(queue_.extract(queue_.begin()).value().second);
    if (is_still_in(roster_, watch.account)) look_for(watch);
  }
}

void BackupRound::look_for(Watch& watch) {
  ++under_way_;
  watch.is_under_way = true;
  const Instant began = loop_.now();
  if (began >= watch.trusted_until) {
    watch.seen.reset();
    watch.trusted_until = began + premises_.config.mail_backup_interval;
  }
  in_place([place = place(), account = watch.account,
            known = watch.seen] { return place.look_for(*account, known); },
           [this, began, account = watch.account](const Result<BackupPlace::Sighting>& seen) {
             if (!seen) return end(account, fail(seen.error()), std::nullopt);
             const auto found = watches_.find(account->seat);
             if (found == watches_.end()) return end(account, {}, std::nullopt);
             found->second.seen = *seen;
             compare(found->second, began);
           });
}

void BackupRound::compare(Watch& watch, Instant began) {
  const Account::Ptr account = watch.account;
  const auto there_ms = watch.seen ? std::optional(watch.seen->time_ms) : std::nullopt;
  std::unique_lock lock(account->mutex);
  account->backup.newest_ms = there_ms;
  const std::optional<uint64_t> last_ms = account->last_backup_ms;
  lock.unlock();
  const Instant due = due_at(*account);
  if (there_ms && there_ms == last_ms && due > last_round_at_)
    return end(account, {}, due == Instant::max() ? std::optional(began) : std::nullopt);
  const bool is_behind = !there_ms || there_ms < last_ms;
  if (is_behind && last_ms)
    watch.level_at = std::min(watch.level_at, began - age_of(*last_ms, loop_.unix_time_ms()));
  back_up(account, is_behind,
          [this, account, began](const Result<>& made) { end(account, made, began); });
}

void BackupRound::end(const Account::Ptr& account, const Result<>& result,
                      std::optional<Instant> level_at) {
  --under_way_;
  const auto found = watches_.find(account->seat);
  if (found != watches_.end() && is_still_in(roster_, account)) {
    Watch& watch = found->second;
    const Duration pause = std::min<Duration>(schedule_.interval / 2,
                                              std::ssize(watches_) * kBetweenLooksForEachMember);
    watch.is_under_way = false;
    watch.has_failed = !result;
    watch.next_look = loop_.now() + (result ? pause : Duration{});
    if (result) watch.level_at = level_at.value_or(watch.level_at);
    if (!result) {
      spdlog::warn("member {}: its backup failed: {}", account->label, result.error().message);
      watch.retry_at = loop_.now() + std::min<Duration>(schedule_.interval, kBeforeBackupRetry);
    }
    const std::scoped_lock lock(account->mutex);
    account->backup.problem = result ? std::nullopt : std::optional(result.error());
  }
  begin_some();
}

void BackupRound::back_up(const Account::Ptr& account, bool is_place_behind,
                          Callback<Result<>> done) {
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
  const auto note = [report](Result<> result) { report->result = std::move(result); };
  const bool may_write = !is_place_left_alone_;
  Tenant::visit(premises_, *account, [=, this](const Result<Tenant*>& tenant) {
    if (!tenant) return note(fail(tenant.error()));
    if (!(*tenant)->service().context().restore.is_unconfirmed()) {
      end_rehearsal();
    } else if (is_place_behind && !may_write) {
      return note(fail("restored", "a rebuilt host makes none until a member has confirmed"));
    }
    make_backup(premises_, **tenant, account, is_place_behind, note);
  });
}

}  // namespace pledger::host
