#include "wallet/sync/follower.h"

#include <algorithm>

#include "base/check.h"
#include "ledger/system_fields.h"
#include "wallet/sync/bookmark.h"
#include "wallet/sync/certificate_fetch.h"
#include "wallet/sync/detail_need.h"
#include "wallet/sync/feed.h"
#include "wallet/sync/keyring.h"
#include "wallet/sync/put_off_seal.h"
#include "wallet/sync/seal_scanner.h"
#include "wallet/sync/sparse_tree.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kUpdatesTable = "sync.updates";

// A running wallet that meets a second copy turns back only at a multiple of this since its start.
constexpr Duration kTurningInterval = std::chrono::seconds(3);

// Until it has fetched up to its start, a wallet applies seals only in a pause at the end of each
// round. The clock alone sets the pauses, so its requests do not show how much it had to apply.
constexpr Duration kRound = std::chrono::seconds(30);
constexpr Duration kPause = std::chrono::seconds(5);
// At each end of a pause, for the requests that are out, and for the last seal and its writes.
constexpr Duration kPauseMargin = std::chrono::seconds(1);

std::vector<Finding> findings_in(std::span<const FoundRow> rows, const Keyring& keyring) {
  std::vector<Finding> findings;
  for (const FoundRow& row : rows) {
    findings.push_back({.position = row.position,
                        .sender = row.sender,
                        .scan = &row.scan,
                        .detail = row.detail ? &*row.detail : nullptr,
                        .key = &keyring.keys().at(row.key_number)});
  }
  return findings;
}

class FeedFollower final : public Follower {
 public:
  FeedFollower(const FollowerPorts& ports, const notes::ViewingKey& key,
               std::vector<Listener*> listeners)
      : ports_(ports),
        keyring_(ports.store, key),
        started_at_(ports.loop.now()),
        listeners_(std::move(listeners)),
        bookmark_(ports.store),
        tree_(ports.store) {}

  Result<> start(const ledger::LedgerId& ledger) {
    const auto waypoint = bookmark_.load(ledger);
    PLEDGER_TRY(waypoint);
    PLEDGER_TRY(tree_.load());
    PLEDGER_TRY(keyring_.load());
    waypoint_ = *waypoint;
    const auto head = bookmark_.is_certified() ? bookmark_.view_of_cursor(waypoint_) : waypoint_;
    PLEDGER_TRY(head);
    head_ = *head;
    if (is_certified())
      ports_.client.validators().note_governors(ledger::governors_hash(head_->fields));
    PLEDGER_TRY(load_updates());
    details_ = DetailNeed(bookmark_.details_for_others());
    read_from_waypoint();
    pause_after(kRound - kPause);
    return {};
  }

  const SharedSeal& head() const override { return head_; }
  bool is_certified() const override {
    return head_ && (bookmark_.is_certified() || head_number() <= certified_);
  }
  bool was_level() const override { return bookmark_.is_certified(); }
  bool has_applied_head() const override { return is_at_cursor() && !is_telling_findings_; }
  const notes::Member* self() const override { return head_ ? member_in(*head_) : nullptr; }
  Result<> check_key() const override { return keyring_.check(self()); }

  void keep(ledger::Position position) override {
    PLEDGER_CHECK(is_telling_findings_ && position >= head_->tree.first() && position < reached());
    tree_.keep(position, head_->tree);
  }
  void forget(ledger::Position position) override { tree_.forget(position); }
  ledger::TreePath path(ledger::Position position) const override {
    PLEDGER_CHECK(is_at_cursor());
    return tree_.path(position, head_->tree);
  }

  void when_reached(ledger::Position end, Task task) override {
    waiters_.emplace(end, std::move(task));
    wake_waiters();
  }

  void catch_up(Task task) override {
    ports_.client.confirm(
        lifetime_.guard([this, task = std::move(task)](const protocol::Reply& reply) mutable {
          confirmed_ = std::max(confirmed_, reply.receipt.position);
          if (!first_confirmed_) on_first_confirmed(reply);
          when_reached(reply.receipt.position, [this, task = std::move(task)]() mutable {
            // A waypoint may have been put off while the wallet was catching up.
            if (mode_ != Mode::stopped && taken_ == head_ && is_waypoint(*head_))
              save_waypoint(head_);
            task();
          });
        }));
  }

  void stop() override {
    mode_ = Mode::stopped;
    if (head_) save();
  }
  void go_on() override {
    mode_ = Mode::applying;
    turn_back_after({}, [] {});
  }
  Result<> forget_all() override {
    PLEDGER_CHECK(mode_ == Mode::stopped);
    // Any seal that it has read may hold a transaction of the member's.
    bookmark_.set_details_for_others(std::max(details_.for_others(), bookmark_.cursor().number));
    PLEDGER_TRY(tree_.erase_saved());
    return bookmark_.start_over().map([this] { bookmark_.save(); });
  }

  Progress progress() const override {
    return {reached(), confirmed_, details_.last() > head_number(), std::max(scanned_, reached()),
            bookmark_.cursor().number};
  }
  const std::optional<Error>& failure() const override { return failure_; }

 private:
  enum class Mode : uint8_t { applying, scanning_to_head, scanning_until_turn, stopped };

  ledger::Position reached() const { return head_ ? head_->header.end : 0; }
  ledger::SealNumber head_number() const { return head_ ? head_->header.number : 0; }
  bool is_at_cursor() const { return head_ && head_number() == bookmark_.cursor().number; }
  bool is_applied(const SealView& seal) const {
    return seal.header.number <= bookmark_.cursor().number;
  }
  const notes::Member* member_in(const SealView& seal) const {
    return seal.registry().find(keyring_.first_address());
  }

  bool is_after_start(ledger::Position end) const {
    return first_confirmed_ && end >= first_confirmed_->receipt.position;
  }

  // The waypoint may be from before a change of validators. Founders on disks as old refuse only a
  // wallet that tells them of the change, so it must do so from its first call and read.
  Result<> load_updates() {
    const auto updates = ports_.store.list_as<ledger::SignedUpdate>(kUpdatesTable);
    PLEDGER_TRY(updates);
    saved_updates_ = updates->size();
    saved_version_ = updates->empty() ? 0 : version_after(updates->back());
    ports_.client.validators().learn(*updates);
    ports_.client.observe_validators(lifetime_.guard([this](const ledger::ValidatorSet& set) {
      save_updates(set);
      if (std::exchange(epoch_, set.epoch()) < set.epoch()) on_recovery();
    }));
    return {};
  }

  void save_updates(const ledger::ValidatorSet& set) {
    if (set.version() <= saved_version_) return;
    saved_version_ = set.version();
    // A recovery may have left some out.
    while (saved_updates_ > 0) ports_.store.erase(kUpdatesTable, ordered_key(--saved_updates_));
    for (const ledger::SignedUpdate& update : set.updates_from(0)) {
      ports_.store.put(kUpdatesTable, ordered_key(saved_updates_++), encode(update));
    }
    ports_.store.when_durable([] {});
  }

  void on_recovery() {
    mode_ = Mode::stopped;
    ports_.loop.post(
        lifetime_.guard([this] { ports_.on_recovery ? ports_.on_recovery() : go_on(); }));
  }

  void read_from_waypoint() {
    const bool may_skip = !ports_.needs_every_row && !ports_.hides_member;
    feed_.emplace(ports_.loop, ports_.workers, ports_.client, ports_.check_acts,
                  may_skip ? std::optional(keyring_.first_address()) : std::nullopt);
    scanner_.emplace(ports_.loop, ports_.workers, ports_.client.feed_sources(), keyring_.keys(),
                     ports_.hides_member, [this] { read_ready_seals(); });
    scanner_->read_details_to(details_.last());
    backlog_.emplace(ports_.loop, ports_.workers, scratch_, [this] { read_ready_seals(); });
    taken_ = waypoint_;
    certified_ = 0;
    has_rival_ = false;
    if (waypoint_ && !bookmark_.is_certified()) {
      waypoints_certificate_.emplace(ports_.loop, ports_.client, waypoint_->header, [this] {
        certified_ = waypoint_->header.number;
        wake_waiters();
      });
    }
    scanned_ = waypoint_ ? waypoint_->header.end : 0;
    feed_->start(waypoint_,
                 lifetime_.guard([this](const Result<SharedSeal>& seal) { receive(seal); }));
  }

  void on_first_confirmed(const protocol::Reply& reply) {
    first_confirmed_ = reply;
    details_.on_confirmed(reply.seal);
    scanner_->read_details_to(details_.last());
    save_detail_need();
    turn_back_if_at_head();
  }

  void receive(const Result<SharedSeal>& seal) {
    ports_.client.follow_validators();  // So an update is saved no later than the seal that has it.
    if (mode_ == Mode::stopped) return;
    if (!seal && seal.error().code == kUncertified) return read_again();
    if (!seal) {
      failure_ = seal.error();
      return work_off_backlog();
    }
    waypoints_certificate_.reset();
    const ledger::SealHeader& cursor = bookmark_.cursor();
    has_rival_ |= (*seal)->header.number == cursor.number && (*seal)->header != cursor;
    if (has_rival_ && (*seal)->is_certified) failure_ = contradiction(cursor.number);
    if (has_rival_) return failure_ ? void() : feed_->acknowledge(**seal);
    // Those that were applied before a restart are fetched, checked and searched like the rest, or
    // the requests for them would show where the cursor is.
    search(*seal);
  }

  void search(const SharedSeal& seal) {
    if (bookmark_.is_due(*seal)) details_.on_next_waypoint(seal->header.number);
    // A bank reads the payments to it from detail files, so it fetches those without any too.
    const notes::Member* member = member_in(*seal);
    if (member != nullptr && member->role == notes::Role::bank && !ports_.hides_member) {
      details_.read_all();
    }
    if (member != nullptr && member->role == notes::Role::exporter && !ports_.needs_every_row) {
      ports_.client.seal_check().allow_sampling();
    }
    scanner_->read_details_to(details_.last());
    scanner_->push(seal);
  }

  // The feed's pace is the pace of this, so it waits neither for listeners nor for the store.
  void read_ready_seals() {
    while (const SealScanner::Scanned* scanned = failure_ ? nullptr : scanner_->front()) {
      if (mode_ == Mode::applying && backlog_->is_full()) break;
      const SharedSeal seal = scanned->seal;
      if (seal->is_certified) certified_ = seal->header.number;
      if (mode_ == Mode::applying && keyring_.lacks_keys(*seal)) start_over(seal);
      if (mode_ == Mode::applying) take_or_put_off(seal, scanned->found());
      scanned_ = seal->header.end;
      feed_->acknowledge(*seal);
      scanner_->pop();
    }
    turn_back_if_at_head();
    wake_waiters();
    work_off_backlog();
  }

  void take_or_put_off(const SharedSeal& seal, std::vector<FoundRow> found) {
    const std::vector<Finding> findings = findings_in(found, keyring_);
    if (needs_details(*seal, findings)) return on_unknown_transaction(*seal);
    if (ports_.needs_every_row ||
        (backlog_->empty() && may_apply(seal->header.end) && may_take(seal->header.number) &&
         !needs_disk(seal->header.number))) {
      return take(seal, findings);
    }
    backlog_->push(PutOffSeal::of(*seal, std::move(found)));
  }

  bool is_fetching_past(ledger::Position scanned) const {
    return first_confirmed_ && !is_after_start(scanned) && !ports_.needs_every_row;
  }

  bool may_apply(ledger::Position scanned) const {
    return !is_fetching_past(scanned) || failure_ || ports_.loop.now() < applies_until_ ||
           backlog_->is_stuck();
  }

  // A restore cannot wait for a certificate, since years of history may come before the first.
  bool may_take(ledger::SealNumber seal) const {
    return !bookmark_.is_certified() || seal <= certified_;
  }

  void pause_after(Duration delay) {
    ports_.loop.after(delay, lifetime_.guard([this] {
      pause_after(kRound);
      if (!is_fetching_past(scanned_)) return;
      const Instant end = ports_.loop.now() + kPause;
      ports_.client.feed_sources().pause_until(end);
      ports_.loop.after(kPauseMargin, lifetime_.guard([this, end] {
        applies_until_ = end - kPauseMargin;
        work_off_backlog();
      }));
    }));
  }

  // A wallet that stops at an act or at a new format still applies the seals before it.
  bool doubts_backlog() const {
    return failure_ && failure_->code != "bad_act" && failure_->code != ledger::kNeedsUpgrade;
  }

  // Each seal has a task of its own, so that the feed's tasks come between them.
  void work_off_backlog() {
    if (backlog_->empty() || std::exchange(will_work_off_, true)) return;
    ports_.loop.post(lifetime_.guard([this] {
      will_work_off_ = false;
      if (doubts_backlog() || mode_ != Mode::applying) return;
      if (backlog_->is_lost()) return turn_back_after({}, [this] { scratch_.folder.clear(); });
      // With no room to wait for a certificate, a wallet that is starting goes on as a restore
      // does.
      const ledger::SealNumber next = taken_ ? taken_->header.number + 1 : 1;
      if (backlog_->is_stuck() && !may_take(next) && !has_woken_) bookmark_.set_certified(false);
      if (!may_apply(scanned_) || !may_take(next)) return;
      if (needs_disk(next)) return wait_for_disk();
      const std::optional<PutOffSeal> oldest = backlog_->pop<PutOffSeal>();
      if (!oldest) return;
      take_late(*oldest);
      read_ready_seals();
    }));
  }

  void take_late(const PutOffSeal& put_off) {
    const auto seal = put_off.view(ports_.client.validators().ledger, taken_);
    if (!seal) {
      failure_ = seal.error();
      return;
    }
    const std::vector<Finding> findings = findings_in(put_off.found, keyring_);
    // A listener may have given up an attempt meanwhile.
    if (needs_details(**seal, findings)) return on_unknown_transaction(**seal);
    take(*seal, findings);
  }

  // A wallet that is being rebuilt reads seals faster than a disk takes its history.
  bool needs_disk(ledger::SealNumber seal) const {
    return ports_.store.is_far_behind() || (seal > bookmark_.cursor().number && !ports_.may_hear());
  }

  void wait_for_disk() {
    if (std::exchange(waits_for_disk_, true)) return;
    ports_.store.when_durable(lifetime_.guard([this] {
      waits_for_disk_ = false;
      work_off_backlog();
    }));
  }

  // Fetching this seal's detail file, or stopping here, would show the seal. So the wallet scans on
  // as if it had found nothing, and later reads again from its waypoint.
  void on_unknown_transaction(const SealView& seal) {
    if (!is_after_start(seal.tree.first())) {
      mode_ = Mode::scanning_to_head;
      return;
    }
    turn_back_after(kTurningInterval - (ports_.loop.now() - started_at_) % kTurningInterval,
                    [this] { details_.on_other_copy(); });
  }

  // The key is an old member's new one. Its history is before this seal, under the earlier keys.
  void start_over(const SharedSeal& seal) {
    turn_back_after({}, [this, seal] {
      const Result<> learnt =
          keyring_.learn(*seal).and_then([&] { return bookmark_.start_over(); });
      if (!learnt) {
        failure_ = learnt.error();
        return;
      }
      details_.on_new_key(seal->header.number);
      bookmark_.set_details_for_others(details_.for_others());
      waypoint_ = nullptr;
      save_at_once();
      if (ports_.on_starting_over) ports_.on_starting_over();
    });
  }

  void read_again() {
    if (mode_ != Mode::scanning_until_turn) turn_back_after(kPauseMargin, [] {});
  }

  void turn_back_if_at_head() {
    if (mode_ != Mode::scanning_to_head || !is_after_start(scanned_)) return;
    turn_back_after({}, [this] {
      details_.on_old_store();
      details_.on_confirmed(first_confirmed_->seal);
    });
  }

  void turn_back_after(Duration delay, Task widen_details) {
    mode_ = Mode::scanning_until_turn;
    ports_.loop.after(delay,
                      lifetime_.guard([this, widen_details = std::move(widen_details)]() mutable {
                        if (mode_ == Mode::stopped) return;
                        widen_details();
                        save_detail_need();
                        bookmark_.rewind();
                        mode_ = Mode::applying;
                        read_from_waypoint();
                      }));
  }

  // Whether one is a new transaction under the member's key that this wallet did not make.
  bool needs_details(const SealView& seal, std::span<const Finding> findings) const {
    return !is_applied(seal) && std::ranges::any_of(findings, [&](const Finding& finding) {
      if (finding.detail != nullptr || finding.sender != member_in(seal)->id) return false;
      return std::ranges::none_of(
          listeners_, [&](const Listener* listener) { return listener->made(*finding.scan); });
    });
  }

  // A seal that was applied before a restart, or before the wallet turned back, is only passed.
  void take(const SharedSeal& seal, std::span<const Finding> findings) {
    const bool is_new = !is_applied(*seal);
    const SharedSeal& skipped = seal->skipped_through;
    // Nothing of the member's can be in the seals that were skipped.
    PLEDGER_CHECK(!is_new ||
                  (skipped ? self() == nullptr : seal->tree.first() >= bookmark_.cursor().end));
    if (is_new && !skipped && seal->tree.first() > reached())
      tree_.skip(head_->tree, seal->tree.first());
    if (skipped) bookmark_.skip(taken_->fields, skipped->fields);
    bookmark_.advance(*seal);
    taken_ = seal;
    if (is_new || seal->header.number >= head_number()) head_ = seal;
    if (is_new) apply(*seal, findings);
    if (skipped || is_waypoint(*seal)) return save_waypoint(seal);
    if (is_new && !findings.empty()) save();
  }

  void apply(const SealView& seal, std::span<const Finding> findings) {
    tree_.advance(seal.tree);
    is_telling_findings_ = !findings.empty();
    for (Listener* listener : listeners_) listener->on_seal(seal, findings);
    is_telling_findings_ = false;
  }

  // While it catches up on a store that may be old, it may yet have to turn back, and the place
  // that it would turn back to must not depend on how far it got.
  bool is_waypoint(const SealView& seal) const {
    return bookmark_.is_due(seal) &&
           (details_.covers_others(seal.header.number) || is_after_start(seal.header.end));
  }

  void save_waypoint(const SharedSeal& seal) {
    waypoint_ = seal;
    bookmark_.set_waypoint(*seal);
    save_at_once();
  }

  void save_detail_need() {
    if (bookmark_.details_for_others() == details_.for_others()) return;
    bookmark_.set_details_for_others(details_.for_others());
    save_at_once();
  }

  // Left to linger, it would reach the disk sooner in a wallet that has other things to write, and
  // a crash would show which kind this is.
  void save_at_once() {
    save();
    ports_.store.when_durable([] {});
  }

  void save() {
    tree_.save();
    bookmark_.save();
  }

  void wake_waiters() {
    const bool is_level = mode_ != Mode::stopped && is_at_cursor() && taken_ &&
                          taken_->header == head_->header && is_certified();
    while (is_level && !waiters_.empty() && waiters_.begin()->first <= reached()) {
      has_woken_ = true;
      if (!bookmark_.is_certified() && !ports_.needs_every_row) {
        bookmark_.set_certified(true);
        save_at_once();
      }
      ports_.loop.post(lifetime_.guard(std::move(waiters_.extract(waiters_.begin()).mapped())));
    }
  }

  const FollowerPorts ports_;
  Keyring keyring_;
  const Instant started_at_;
  const std::vector<Listener*> listeners_;
  Lifetime lifetime_;
  std::optional<Feed> feed_;
  std::optional<CertificateFetch> waypoints_certificate_;  // Until the feed gives a later seal.
  Bookmark bookmark_;
  uint64_t saved_updates_ = 0;
  uint64_t saved_version_ = 0;
  ledger::Epoch epoch_ = ports_.epoch;
  SparseTree tree_;
  DetailNeed details_;
  std::optional<SealScanner> scanner_;
  Scratch scratch_ = ports_.scratch;  // It has no folder once that has lost data.
  std::optional<Spool> backlog_;      // Of the PutOffSeals after `taken_`.
  Instant applies_until_ = Instant::min();
  bool will_work_off_ = false;
  Mode mode_ = Mode::applying;
  SharedSeal waypoint_;
  SharedSeal taken_;  // The last that the bookmark took. After turning back it is behind `head_`.
  SharedSeal head_;
  ledger::Position scanned_ = 0;
  // Of the seals since it last began at the waypoint: the newest that came under a certificate, and
  // whether they have another seal in the cursor's place.
  ledger::SealNumber certified_ = 0;
  bool has_rival_ = false;
  bool has_woken_ = false;  // Somebody may be showing what it has applied.
  std::optional<protocol::Reply> first_confirmed_;
  ledger::Position confirmed_ = 0;
  std::multimap<ledger::Position, Task> waiters_;
  bool is_telling_findings_ = false;
  bool waits_for_disk_ = false;
  std::optional<Error> failure_;
};

}  // namespace

Result<std::unique_ptr<Follower>> Follower::open(const FollowerPorts& ports,
                                                 const ledger::LedgerId& ledger,
                                                 const notes::ViewingKey& key,
                                                 std::vector<Listener*> listeners) {
  auto follower = std::make_unique<FeedFollower>(ports, key, std::move(listeners));
  PLEDGER_TRY(follower->start(ledger));
  return follower;
}

}  // namespace pledger::wallet
