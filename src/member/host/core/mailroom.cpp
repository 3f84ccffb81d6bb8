#include "host/core/mailroom.h"

#include <spdlog/spdlog.h>

#include "crypto/random.h"
#include "host/core/tag_keys.h"
#include "ledger/system_fields.h"

namespace pledger::host {
namespace {

constexpr std::string_view kSavedTable = "mail.state.1";  // It has one row, with no key.
constexpr std::string_view kLostHeads = "mail.lost_heads.1";
constexpr std::string_view kEnrolments = "mail.members.1";

// The log has the mail that one round of backups has made needless, for all the members together.
constexpr uint64_t kMostUndoBytes = 1 << 30;
// Nobody waits for mail to be saved, so reading goes on through some seconds of a large host's.
constexpr size_t kMostUnsavedBytes = 16 << 20;

constexpr Duration kPauseAfterFalseSeals = std::chrono::seconds(1);
constexpr Duration kBetweenLooksAtStore = std::chrono::seconds(1);

// What the host knows of recoveries and of validators never goes back, and tag keys need not.
bool goes_back(std::string_view table) {
  return table != kLostHeads && table != kTagKeysTable && table != "sync.updates" &&
         table != "sync.grounds";
}

}  // namespace

Error fault_of_mail() {
  return {"storage",
          "mail.db is damaged or could not be read, and no member's store is at fault. Check the "
          "disk. The host mends that file by itself, if the disk lets it"};
}

Mailroom::Mailroom(ReadingPorts ports, Workers& disk, std::shared_ptr<wallet::Storage> storage,
                   std::function<void(Post)> on_post, wallet::Replication* replication)
    : ports_(std::move(ports)),
      on_post_(std::move(on_post)),
      store_(ports_.loop, disk, std::move(storage), replication),
      client_(ports_.loop, ports_.transport, ports_.validators),
      undo_log_(
          store_, goes_back,
          [this]() -> std::optional<wallet::UndoLog::Label> {
            if (!head_) return std::nullopt;
            return wallet::UndoLog::Label{head_->header.number, head_->header.unix_time_ms};
          },
          kMostUndoBytes) {}

Result<> Mailroom::prepare(wallet::Store& store, const SealView& seal) {
  wallet::Bookmark bookmark(store);
  PLEDGER_TRY(bookmark.load(seal.ledger));
  bookmark.advance(seal);
  bookmark.set_waypoint(seal);
  bookmark.save();
  return {};
}

void Mailroom::add(Seat seat, const notes::ViewingKey& key) {
  Member& member = members_[seat] = {key, {address_of(key)}};
  if (search_) search_->add(seat, key);
  if (head_) enrol(member);
}

void Mailroom::remove(Seat seat) {
  const notes::Address address = members_.at(seat).enrolment.address;
  store_.erase(kEnrolments, encode(address));
  if (search_) search_->stop_saving_for(address);
  (void)TagKeys::erase(store_, address);  // `watch_store` reports a failed read.
  members_.erase(seat);
  unpublished_.erase(seat);
  unposted_.erase(seat);
  callers_.erase(seat);
  lacking_past_.erase(seat);
}

Result<> Mailroom::load_head() {
  const auto saved = store_.get_as<Saved>(kSavedTable, {});
  PLEDGER_TRY(saved);
  saved_ = saved->value_or(Saved());
  return wallet::Bookmark(store_).load(ports_.validators->ledger).map([this](SharedSeal&& head) {
    head_ = std::move(head);
  });
}

Result<> Mailroom::start() {
  PLEDGER_TRY(load_head());
  PLEDGER_TRY(undo_log_.load(head_ ? head_->header.number : 0));
  if (head_) ports_.validators->note_governors(ledger::governors_hash(head_->fields));
  PLEDGER_TRY(updates_.load(client_, head_ != nullptr));
  PLEDGER_TRY(load_lost_heads());
  PLEDGER_TRY(load_enrolments());
  confirm();
  read_on();
  if (failure_) return fail(*failure_);
  if (head_) stop_at_head();
  client_.observe_validators([this](const ledger::ValidatorSet& set) {
    updates_.save(set);
    if (saved_.epoch < set.epoch()) on_recovery(/*is_contradicted=*/false);
  });
  post();
  watch_store();
  return {};
}

Result<> Mailroom::load_lost_heads() {
  const auto states = store_.list_as<ledger::PublicState>(kLostHeads);
  PLEDGER_TRY(states);
  for (const auto& [header, frontier, fields] : *states) {
    const auto view =
        wallet::resume_view(ports_.validators->ledger, header, frontier, wallet::fields_of(fields));
    PLEDGER_TRY(view);
    lost_heads_.push_back(*view);
  }
  return {};
}

Result<> Mailroom::load_enrolments() {
  const auto saved = store_.list_as<Enrolment>(kEnrolments);
  PLEDGER_TRY(saved);
  std::map<notes::Address, Enrolment> unclaimed;
  for (const Enrolment& enrolment : *saved) unclaimed[enrolment.address] = enrolment;
  for (auto& [seat, member] : members_) {
    if (!head_) break;
    const auto claimed = unclaimed.extract(member.enrolment.address);
    claimed ? void(member.enrolment = claimed.mapped()) : enrol(member);
    if (member.enrolment.has_unread_mail) unposted_[seat];
  }
  for (const auto& [address, enrolment] : unclaimed) store_.erase(kEnrolments, encode(address));
  return {};
}

void Mailroom::enrol(Member& member) {
  const SealView& searched = sorter_ ? *sorter_->searched() : *head_;
  const notes::Address address = member.enrolment.address;
  save(member.enrolment = {.address = address,
                           .since = searched.header.number,
                           .was_stranger = head_->registry().find(address) == nullptr &&
                                           searched.registry().find(address) == nullptr});
}

void Mailroom::save(const Enrolment& enrolment) {
  store_.put(kEnrolments, encode(enrolment.address), encode(enrolment));
}

void Mailroom::search_with_lent_keys(Seat seat, const Member& member) {
  for (const notes::ViewingKey& key : member.lent_keys) {
    search_->add(seat, key);
    search_->stop_saving_for(address_of(key));
  }
}

// The act may bring no mail, and a sleeping wallet may have lost requests that waited for it.
void Mailroom::wake_former_strangers(const SealView& before) {
  if (before.members == head_->members) return;
  for (const auto& [seat, member] : members_) {
    const Enrolment& enrolment = member.enrolment;
    if (enrolment.was_stranger && before.registry().find(enrolment.address) == nullptr &&
        head_->registry().find(enrolment.address) != nullptr) {
      note_mail(seat, std::nullopt);
    }
  }
}

void Mailroom::note_mail(Seat seat, std::optional<Parcel> parcel) {
  unposted_[seat] = std::move(parcel);
  Enrolment& enrolment = members_.at(seat).enrolment;
  if (!std::exchange(enrolment.has_unread_mail, true)) save(enrolment);
}

void Mailroom::on_rest(Seat seat, ledger::SealNumber read) {
  const auto member = members_.find(seat);
  if (member == members_.end() || member->second.last_mail > read || unposted_.contains(seat))
    return;
  Enrolment& enrolment = member->second.enrolment;
  if (std::exchange(enrolment.has_unread_mail, false)) save(enrolment);
}

Mailroom::Status Mailroom::status() const {
  const ledger::SealNumber read = head_ ? head_->header.number : 0;
  const std::optional<Error> failure = failure_ ? failure_ : store_.failure();
  return {.head = is_recovering_ ? nullptr : head_,
          .is_level = head_ && has_met_keys_ && confirmed_ && head_->header.end >= *confirmed_,
          .awaiting_past = lacking_past_.size(),
          .past_reached = backfill_ ? backfill_->reached() : 0,
          .failure = store_.storage()->damage() ? fault_of_mail() : failure,
          .obstacle = client_.obstacle(),
          .seals_behind = std::max(client_.newest_seal(), read) - read};
}

// The search is made anew, since seals that turned out false may have given it false members.
void Mailroom::read_on() {
  sorter_.reset();
  search_.reset();
  unpublished_.clear();
  unobserved_.clear();
  const auto loaded = bookmark_.emplace(store_).load(ports_.validators->ledger);
  if (!loaded) return stop(loaded.error());
  filing_.emplace(head_, saved_.last_stop);
  if (head_) {
    search_.emplace(ports_.loop, ports_.workers, ports_.threads, &store_, std::move(saved_keys_));
    for (auto& [seat, member] : members_) {
      search_->add(seat, member.key);
      search_with_lent_keys(seat, member);
      member.enrolment.since = std::min(member.enrolment.since, head_->header.number);
    }
    search_->find(head_, [this](const auto&) {
      has_met_keys_ = true;
      post();
    });
  }
  const auto on_error = [this](const Error& error) {
    const bool is_contradicted = error.code == wallet::contradiction({}).code;
    // Until there is a head, nothing rests on what was read.
    if (error.code == wallet::kUncertified || (is_contradicted && !head_)) return read_again_soon();
    is_contradicted&& recovery_ahead() ? on_recovery(is_contradicted) : stop(error);
  };
  // A stranger skips the past, whose acts the members of a lost store have seen.
  const bool skips_past = !head_ && members_.empty();
  sorter_.emplace(
      Sorter::Parts{ports_.loop, ports_.workers, client_, ports_.check_acts,
                    search_ ? &*search_ : nullptr,
                    skips_past ? std::optional(crypto::random<notes::Address>()) : std::nullopt,
                    std::bind_front(&Mailroom::on_seal, this), on_error},
      head_);
}

void Mailroom::read_again_soon() {
  sorter_.reset();
  ports_.loop.after(kPauseAfterFalseSeals, lifetime_.guard([this] {
    if (!sorter_ && !is_recovering_ && !failure_) read_on();
  }));
}

void Mailroom::on_seal(const SharedSeal& seal, Parcels parcels) {
  client_.follow_validators();
  if (is_recovering_) return;
  bookmark_->advance(*seal);
  if (observer_ && observer_->heeds(filing_->last().get(), *seal)) unobserved_.push_back(seal);
  filing_->add_seal(seal);
  std::erase_if(parcels, [&](const auto& entry) { return !members_.contains(entry.first); });
  for (const auto& [seat, parcel] : parcels) {
    filing_->add_parcel(members_.at(seat).enrolment.address, parcel);
    unpublished_[seat] = seal->header.number;
  }
  publish(std::move(parcels));
}

// Makes the last seal that was read the head, if it is certified.
void Mailroom::publish(Parcels newest) {
  const SharedSeal seal = filing_->last();
  if (!seal || !seal->is_certified) return;
  for (const SharedSeal& heeded : std::exchange(unobserved_, {})) observer_->on_seal(*heeded);
  if (!head_ && seal->header.end < confirmed_.value_or(UINT64_MAX)) return;
  const SharedSeal before = std::exchange(head_, seal);
  Bridge bridge = filing_->write_to(shelves_);
  save_head();
  for (const auto& [seat, last] : std::exchange(unpublished_, {})) {
    members_.at(seat).last_mail = last;
    const bool is_alone = before->header.number + 1 == seal->header.number;
    note_mail(seat, is_alone ? std::optional(std::move(newest.at(seat))) : std::nullopt);
  }
  if (before) wake_former_strangers(*before);
  if (!before) {
    read_on();
    stop_at_head();
    for (auto& [seat, member] : members_) {
      enrol(member);
      if (!member.enrolment.was_stranger) note_mail(seat, std::nullopt);
    }
  } else if (store_.unsaved_bytes() >= kMostUnsavedBytes) {
    store_.when_durable(sorter_->hold());
  }
  post(std::move(bridge));
  serve_all();
}

// Every certified seal is a waypoint, so where a restart begins shows nothing of any member.
void Mailroom::save_head() {
  bookmark_->set_waypoint(*head_);
  bookmark_->save();
  saved_.last_stop = filing_->last_stop();
  store_.put(kSavedTable, {}, encode(saved_));
}

void Mailroom::stop_at_head() {
  PLEDGER_CHECK(filing_->last() == head_);
  filing_->add_stop();
  filing_->write_to(shelves_);
  save_head();
}

void Mailroom::post(Bridge bridge) {
  const Status now = status();
  has_posted_outage_ = now.obstacle.has_value();
  on_post_({now.head, now.is_level, std::move(bridge), std::exchange(unposted_, {}), lost_heads_,
            failure_, has_posted_outage_});
}

void Mailroom::confirm() {
  confirmed_.reset();
  const auto has_seen = [this](ledger::Position end) { return head_ && head_->header.end >= end; };
  client_.confirm_to_await(lifetime_, has_seen, [this](const protocol::Reply& reply) {
    confirmed_ = reply.receipt.position;
    head_ || !sorter_ ? post() : publish({});
  });
}

std::optional<ledger::KeptSeal> Mailroom::recovery_ahead() const {
  if (!head_) return std::nullopt;
  const ledger::SharedSet validators = ports_.validators->set();
  const auto* next = validators->recovery_after(ledger::epoch_start_of(head_->fields).epoch);
  return next != nullptr ? std::optional(next->kept) : std::nullopt;
}

// A later act has kept another history, so no seal of the head's epoch is on the ledger.
bool Mailroom::is_epoch_passed_over() const {
  const ledger::Epoch epoch = head_ ? ledger::epoch_start_of(head_->fields).epoch : 0;
  const ledger::SharedSet validators = ports_.validators->set();
  const ledger::Recovery* next = validators->recovery_after(epoch);
  return epoch > 0 && next != nullptr && validators->recovery_after(epoch - 1) == next;
}

// The sorters may be in the middle of a call, so they go in a later task.
void Mailroom::on_recovery(bool is_contradicted) {
  if (std::exchange(is_recovering_, true)) return;
  post();
  ports_.loop.post(lifetime_.guard([=, this] {
    sorter_.reset();
    backfill_.reset();
    lacking_past_.clear();
    heed_recovery(is_contradicted);
  }));
}

void Mailroom::heed_recovery(bool is_contradicted) {
  store_.when_durable([=, this] {
    if (!store_.is_all_saved()) return heed_recovery(is_contradicted);
    const auto kept = recovery_ahead();
    const bool has_lost_seals = is_contradicted || is_epoch_passed_over() ||
                                (kept && head_->header.number >= kept->number &&
                                 ledger::hash_of(head_->header) != kept->hash);
    if (const Result<> left = has_lost_seals ? leave_lost_seals() : Result<>(); !left)
      return stop(left.error());
    saved_.epoch = ports_.validators->set()->epoch();
    store_.put(kSavedTable, {}, encode(saved_));
    store_.when_durable([=, this] { go_on_after_recovery(has_lost_seals); });
  });
}

void Mailroom::go_on_after_recovery(bool has_left_seals) {
  is_recovering_ = false;
  if (saved_.epoch < ports_.validators->set()->epoch()) return on_recovery(false);
  // The recovery has settled a fork. If it has not, reading on meets the contradiction again.
  if (is_stopped_by_a_fork()) failure_.reset();
  confirm();
  read_on();
  if (has_left_seals && head_ && !failure_) {
    stop_at_head();
    for (const auto& [seat, member] : members_) {
      if (!member.enrolment.was_stranger || head_->registry().find(member.enrolment.address))
        note_mail(seat, std::nullopt);
    }
  }
  post();
  serve_all();
}

Result<> Mailroom::leave_lost_seals() {
  const SharedSeal lost = head_;
  shelves_.forget_nodes();
  const Result<bool> has_rolled_back = roll_back();
  PLEDGER_TRY(has_rolled_back);
  if (!*has_rolled_back) PLEDGER_TRY(start_over());
  store_.put(
      kLostHeads, wallet::ordered_key(lost_heads_.size()),
      encode(ledger::PublicState{lost->header, lost->tree.frontier(), lost->fields.entries()}));
  lost_heads_.push_back(lost);
  for (auto& [seat, member] : members_) {
    member.last_mail = 0;
    member.has_past_of_lent_keys = false;
  }
  return {};
}

// It tries once. If the histories had parted sooner, reading on meets a contradiction.
Result<bool> Mailroom::roll_back() {
  if (is_epoch_passed_over()) return false;
  const ledger::SharedSet validators = ports_.validators->set();
  const ledger::Epoch epoch = ledger::epoch_start_of(head_->fields).epoch;
  const ledger::Recovery& act = *validators->recovery_after(epoch);
  const ledger::SealNumber agreed = std::min(act.kept.number, act.certificate.seal.number);
  const auto point = agreed < head_->header.number ? undo_log_.last_point_at(agreed) : std::nullopt;
  PLEDGER_TRY(point);
  if (!*point) return false;
  const auto way = undo_log_.way_back_to(**point);
  PLEDGER_TRY(way);
  PLEDGER_TRY(undo_log_.erase_all());
  for (const auto& [table, rows] : *way) store_.write_all(table, rows);
  PLEDGER_TRY(load_head());
  spdlog::warn("a recovery has left out seals that the host read, and it goes back to seal {}",
               head_->header.number);
  PLEDGER_TRY(load_enrolments());
  if (observer_) PLEDGER_TRY(observer_->load_again());
  return true;
}

Result<> Mailroom::start_over() {
  spdlog::warn("a recovery has left out seals that the host read, and it reads the ledger again");
  PLEDGER_TRY(shelves_.clear());
  PLEDGER_TRY(store_.clear({kEnrolments}));
  PLEDGER_TRY(bookmark_->start_over());
  bookmark_->save();
  head_ = nullptr;
  saved_.last_stop = 0;
  return {};
}

// A store that saves nothing more never calls back those who wait for it.
void Mailroom::watch_store() {
  if (failure_ && !is_stopped_by_a_fork()) return;
  if (failure_) ask_for_recovery();
  if (store_.storage()->damage()) return stop(fault_of_mail());
  const std::optional<Error> failure = store_.failure();
  if (!std::exchange(was_store_failing_, failure.has_value()) && failure) {
    spdlog::error(
        "mail.db cannot be written, so wallets that wake must wait: {}. If this lasts once the "
        "disk is mended, restart the host",
        failure->message);
  }
  if (head_ && has_posted_outage_ != client_.obstacle().has_value()) post();
  ports_.loop.after(kBetweenLooksAtStore, lifetime_.guard([this] { watch_store(); }));
}

bool Mailroom::is_stopped_by_a_fork() const {
  return failure_ && failure_->code == wallet::contradiction({}).code;
}

// It reads no feed that would tell it of one, and all its wallets may be asleep.
void Mailroom::ask_for_recovery() {
  ports_.validators->ask(ports_.transport, crypto::random_below(ports_.transport.sources()),
                         ports_.loop.now());
  client_.follow_validators();
}

void Mailroom::stop(Error error) {
  const bool is_of_mail = store_.storage()->damage().has_value();
  spdlog::error("the host has stopped reading the ledger: {}",
                (is_of_mail ? fault_of_mail() : error).message);
  failure_ = is_of_mail ? Error{"catching_up",
                                "this wallet is sound, and waits for the host to mend mail.db"}
                        : std::move(error);
  sorter_.reset();
  post();
  serve_all();
}

}  // namespace pledger::host
