#include "wallet/sync/scan_source.h"

#include "ledger/system_fields.h"
#include "wallet/sync/certificate_fetch.h"
#include "wallet/sync/detail_need.h"
#include "wallet/sync/feed.h"
#include "wallet/sync/put_off_seal.h"
#include "wallet/sync/seal_scanner.h"

namespace pledger::wallet {
namespace {

// A running wallet that meets a second copy turns back only at a multiple of this since its start.
constexpr Duration kTurningInterval = std::chrono::seconds(3);

// Until it has fetched up to its start, a wallet applies seals only in a pause at the end of each
// round. The clock alone sets the pauses, so its requests do not show how much it had to apply.
constexpr Duration kRound = std::chrono::seconds(30);
constexpr Duration kPause = std::chrono::seconds(5);
// At each end of a pause, for the requests that are out, and for the last seal and its writes.
constexpr Duration kPauseMargin = std::chrono::seconds(1);
// Validators keep a certificate far more often. History with none for so long is from before there
// were any, or from earlier voters, and a wallet cannot queue years of it.
constexpr uint64_t kMostAwaitingCertificate = 1024;

class ScanSource final : public SealSource {
 public:
  explicit ScanSource(const SourceParts& parts) : parts_(parts) { pause_after(kRound - kPause); }

  void start() override {
    feed_ ? turn_back_after({}, [] {}) : read_from_waypoint();
  }
  void stop() override {
    mode_ = Mode::stopped;
    if (feed_) feed_->halt();
  }

  void on_first_confirmed() override {
    details_.on_confirmed(parts_.first_confirmed->seal);
    scanner_->read_details_to(details_.last());
    applier_.set_details_for_others(details_.for_others());
    turn_back_if_at_head();
    if (backlog_) work_off_backlog();
  }

  // A waypoint may have been put off while the wallet was catching up.
  void on_caught_up() override {
    const SharedSeal& head = applier_.head();
    if (mode_ != Mode::stopped && applier_.taken() == head && is_waypoint(*head))
      applier_.save_waypoint(head);
  }

  void add_to(Progress& progress) const override {
    progress.reads_details = details_.last() > applier_.head_number();
    progress.fetched = std::max(scanned_, progress.reached);
    if (feed_ && scanned_ == progress.fetched) progress.arriving = records_arriving();
  }

 private:
  enum class Mode : uint8_t { applying, scanning_to_head, scanning_until_turn, stopped };

  uint64_t records_arriving() const {
    size_t row_bytes = ledger::row_size<ledger::ScanRow>(ledger::kCurrentFormat);
    if (details_.last() > scanned_seal_)
      row_bytes += ledger::row_size<ledger::DetailRow>(ledger::kCurrentFormat);
    return (feed_->bytes_after(scanned_seal_) + scanner_->detail_bytes_after(scanned_seal_)) /
           row_bytes;
  }

  void read_from_waypoint() {
    const bool may_skip = !ports_.needs_every_row && !ports_.hides_member;
    feed_.emplace(ports_.loop, ports_.workers, ports_.client, ports_.check_acts,
                  may_skip ? std::optional(parts_.keyring.first_address()) : std::nullopt,
                  ports_.commons);
    if (certifies_ahead_) feed_->certify_ahead();
    scanner_.emplace(ports_.loop, ports_.workers, ports_.client.feed_sources(),
                     parts_.keyring.keys(), ports_.hides_member, [this] { read_ready_seals(); });
    scanner_->read_details_to(details_.last());
    backlog_.emplace(ports_.loop, ports_.workers, scratch_, [this] { read_ready_seals(); });
    applier_.rewind();
    mode_ = Mode::applying;
    has_rival_ = false;
    certified_seal_ = uncertified_seals_ = 0;
    if (applier_.waypoint() && !applier_.bookmark().is_certified()) {
      waypoints_certificate_.emplace(ports_.loop, ports_.client, applier_.waypoint()->header,
                                     [this] {
                                       applier_.on_certified(applier_.waypoint()->header.number);
                                       applier_.wake_waiters();
                                     });
    }
    scanned_ = applier_.waypoint() ? applier_.waypoint()->header.end : 0;
    scanned_seal_ = applier_.waypoint() ? applier_.waypoint()->header.number : 0;
    feed_->start(applier_.waypoint(),
                 lifetime_.guard([this](const Result<SharedSeal>& seal) { receive(seal); }));
  }

  void receive(const Result<SharedSeal>& seal) {
    ports_.client.follow_validators();  // So an update is saved no later than the seal that has it.
    if (mode_ == Mode::stopped) return;
    if (!seal && seal.error().code == kUncertified) return read_again();
    if (!seal) {
      parts_.failure = seal.error();
      if (is_contradiction(seal.error())) parts_.on_contradicted();
      return work_off_backlog();
    }
    waypoints_certificate_.reset();
    const ledger::SealHeader& cursor = applier_.bookmark().cursor();
    has_rival_ |= (*seal)->header.number == cursor.number && (*seal)->header != cursor;
    if (has_rival_ && (*seal)->is_certified) {
      parts_.failure = contradiction(cursor.number);
      parts_.on_contradicted();
    }
    if (has_rival_) return parts_.failure ? void() : feed_->acknowledge(**seal);
    // Those that were applied before a restart are fetched, checked and searched like the rest, or
    // the requests for them would show where the cursor is.
    search(*seal);
  }

  void search(const SharedSeal& seal) {
    if (applier_.bookmark().is_due(*seal)) details_.on_next_waypoint(seal->header.number);
    // A bank reads the payments to it from detail files, so it fetches those without any too.
    const notes::Member* member = applier_.member_in(*seal);
    if (member != nullptr && member->role == notes::Role::bank && !ports_.hides_member) {
      details_.read_all();
    }
    // After a gap it must turn back first.
    const ledger::SealNumber number = seal->header.number;
    if (member != nullptr && member->role == notes::Role::exporter &&
        number - 1 <= details_.last() && ports_.reads_attachments(number)) {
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
    while (const SealScanner::Scanned* scanned = doubts_backlog() ? nullptr : scanner_->front()) {
      const SharedSeal seal = scanned->seal;
      if (seal->is_certified) {
        applier_.on_certified(certified_seal_ = seal->header.number);
        uncertified_seals_ = 0;
      }
      if (mode_ == Mode::applying && backlog_->is_full()) break;
      if (!seal->is_certified) ++uncertified_seals_;
      if (mode_ == Mode::applying && parts_.keyring.lacks_keys(*seal)) start_over(seal);
      if (mode_ == Mode::applying) take_or_put_off(seal, scanned->found());
      scanned_ = seal->header.end;
      scanned_seal_ = seal->header.number;
      feed_->acknowledge(*seal);
      scanner_->pop();
    }
    turn_back_if_at_head();
    applier_.wake_waiters();
    work_off_backlog();
  }

  // For attachments it does not look at the rows, so turning back shows nothing about those.
  bool lacks_details(const SealView& seal, std::span<const FoundRow> found) const {
    const ledger::SealNumber number = seal.header.number;
    return applier_.needs_details(seal, found) ||
           (number > details_.last() && !applier_.is_applied(seal) &&
            ports_.reads_attachments(number));
  }

  void take_or_put_off(const SharedSeal& seal, std::vector<FoundRow> found) {
    if (lacks_details(*seal, found)) return on_unknown_transaction(*seal);
    if (ports_.needs_every_row ||
        (backlog_->empty() && may_apply(seal->header.end) && may_take(seal->header.number) &&
         !applier_.needs_disk(seal->header.number))) {
      return take(seal, found);
    }
    backlog_->push(PutOffSeal::of(*seal, std::move(found)));
  }

  // A false seal that has been applied stops the wallet, so even a restore waits for a certificate.
  bool may_take(ledger::SealNumber seal) const {
    return applier_.may_take(seal) && (seal <= certified_seal_ || parts_.failure);
  }

  bool cannot_queue_until_certified(ledger::SealNumber next) const {
    return !may_take(next) &&
           (uncertified_seals_ > kMostAwaitingCertificate || backlog_->is_stuck());
  }

  bool is_fetching_past(ledger::Position scanned) const {
    return parts_.first_confirmed && !parts_.is_after_start(scanned) && !ports_.needs_every_row;
  }

  bool may_apply(ledger::Position scanned) const {
    return !is_fetching_past(scanned) || parts_.failure || ports_.loop.now() < applies_until_ ||
           backlog_->is_stuck();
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
    return parts_.failure && parts_.failure->code != "bad_act" &&
           parts_.failure->code != ledger::kNeedsUpgrade;
  }

  // Each seal has a task of its own, so that the feed's tasks come between them.
  void work_off_backlog() {
    if (backlog_->empty() || std::exchange(will_work_off_, true)) return;
    ports_.loop.post(lifetime_.guard([this] {
      will_work_off_ = false;
      if (doubts_backlog() || mode_ != Mode::applying) return;
      if (backlog_->is_lost()) return turn_back_after({}, [this] { scratch_.folder.clear(); });
      const ledger::SealNumber next = applier_.taken() ? applier_.taken()->header.number + 1 : 1;
      if (!certifies_ahead_ && cannot_queue_until_certified(next))
        return turn_back_after({}, [this] { certifies_ahead_ = true; });
      if (!may_apply(scanned_) || !may_take(next)) return;
      if (applier_.needs_disk(next)) return wait_for_disk();
      const std::optional<PutOffSeal> oldest = backlog_->pop<PutOffSeal>();
      if (!oldest) return;
      take_late(*oldest);
      read_ready_seals();
    }));
  }

  void take_late(const PutOffSeal& put_off) {
    const auto seal =
        put_off.view(ports_.client.validators().ledger, applier_.taken(), ports_.commons);
    if (!seal) {
      parts_.failure = seal.error();
      return;
    }
    // A listener may have given up an attempt meanwhile.
    if (lacks_details(**seal, put_off.found)) return on_unknown_transaction(**seal);
    take(*seal, put_off.found);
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
    if (!parts_.is_after_start(seal.tree.first())) {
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
          parts_.keyring.learn(*seal).and_then([&] { return applier_.start_over(); });
      if (!learnt) {
        parts_.failure = learnt.error();
        return;
      }
      details_.on_new_key(seal->header.number);
      if (ports_.on_starting_over) ports_.on_starting_over();
    });
  }

  void read_again() {
    if (mode_ != Mode::scanning_until_turn) turn_back_after(kPauseMargin, [] {});
  }

  void turn_back_if_at_head() {
    if (mode_ != Mode::scanning_to_head || !parts_.is_after_start(scanned_)) return;
    turn_back_after({}, [this, scanned = scanned_seal_] {
      details_.on_old_store(parts_.first_confirmed->seal, scanned);
    });
  }

  void turn_back_after(Duration delay, Task widen_details) {
    mode_ = Mode::scanning_until_turn;
    ports_.loop.after(delay,
                      lifetime_.guard([this, widen_details = std::move(widen_details)]() mutable {
                        if (mode_ == Mode::stopped) return;
                        widen_details();
                        applier_.set_details_for_others(details_.for_others());
                        read_from_waypoint();
                      }));
  }

  void take(const SharedSeal& seal, std::span<const FoundRow> found) {
    applier_.take(seal, found, is_waypoint(*seal));
  }

  // While it catches up on a store that may be old, it may yet have to turn back, and the place
  // that it would turn back to must not depend on how far it got.
  bool is_waypoint(const SealView& seal) const {
    return applier_.bookmark().is_due(seal) &&
           (details_.covers_others(seal.header.number) || parts_.is_after_start(seal.header.end));
  }

  const SourceParts parts_;
  const FollowerPorts& ports_ = parts_.ports;
  Applier& applier_ = parts_.applier;
  const Instant started_at_ = ports_.loop.now();
  Lifetime lifetime_;
  std::optional<Feed> feed_;
  std::optional<CertificateFetch> waypoints_certificate_;  // Until the feed gives a later seal.
  DetailNeed details_{applier_.bookmark().details_for_others()};
  std::optional<SealScanner> scanner_;
  Scratch scratch_ = ports_.scratch;  // It has no folder once that has lost data.
  std::optional<Spool> backlog_;      // Of the PutOffSeals that the applier has yet to take.
  Instant applies_until_ = Instant::min();
  bool will_work_off_ = false;
  bool waits_for_disk_ = false;
  Mode mode_ = Mode::applying;
  ledger::Position scanned_ = 0;
  ledger::SealNumber scanned_seal_ = 0;
  ledger::SealNumber certified_seal_ = 0;
  uint64_t uncertified_seals_ = 0;  // That have been scanned since that one.
  // Whether the seals since the waypoint have another one in the cursor's place.
  bool has_rival_ = false;
  bool certifies_ahead_ = false;  // See Feed::certify_ahead.
};

}  // namespace

std::unique_ptr<SealSource> scan_source(const SourceParts& parts) {
  return std::make_unique<ScanSource>(parts);
}

}  // namespace pledger::wallet
