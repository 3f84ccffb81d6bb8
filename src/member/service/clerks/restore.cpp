#include "service/clerks/restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"

namespace pledger::service {

using enum Provenance::Stage;
using enum Succession::Step;
using wallet::CopyId;

// The other members' files may be a little ahead of the one that showed a restore. The count leaps
// past them all, so that the next leader does not find the same restore again.
constexpr uint64_t kLeap = 1'000'000;

Result<> Restore::load() {
  const auto loaded = Provenance::load(store_);
  PLEDGER_TRY(loaded);
  provenance_ = *loaded;
  if (provenance_.succession.is_inherited) {
    auto met = store_.list_as<wallet::StoreId>("other_stores.1");  // Release 0.4 wrote it.
    PLEDGER_TRY(met);
    stores_met_ = std::move(*met);
  }
  // A leader holds all that its group ever committed, unless every member's disk was put back.
  if (const uint64_t seen = store_.is_replicated() ? read_generation(data_) : 0;
      provenance_.generation < seen) {
    provenance_.note_put_back();
    provenance_.generation = seen + kLeap;
  }
  // A hosted wallet starts many times a day, and mostly needs to write nothing then.
  const bool only_wakes = in_order_ != nullptr && provenance_.stage != put_back;
  provenance_.stage == put_back ? begin_restore() : set_step(provenance_.succession.step);
  if (!only_wakes) advance_generation();
  marks_.observe(std::bind_front(&Restore::on_mark, this));
  return {};
}

void Restore::on_mark(const wallet::Marks::Seen& mark) {
  if (!mark.is_own) return on_others_mark(mark);
  if (mark.is_forgotten || (mark.replaces && is_undeclared())) {
    return on_stale(mark.position, "a mark of this wallet that its store does not know of");
  }
  if (!mark.replaces) {
    // An undeclared successor may come later in the ledger.
    if (!provenance_.succession.is_inherited) on_past_read();
    return;
  }
  provenance_.has_place = true;
  provenance_.from_seed_at.reset();
  provenance_.succession.is_new_copy = false;
  if (CopyId& copy = provenance_.succession.copy; copy == CopyId::unsaid) {
    copy = wallet::random_copy_id();
    store_.when_durable([] {});  // Or a restore of this disk would replace the others again.
  }
  if (mark.replaces == CopyId::all) provenance_.succession.has_met_other_copy = false;
  set_step(settled);
  provenance_.save(store_);
}

void Restore::on_others_mark(const wallet::Marks::Seen& mark) {
  const bool is_stranger = std::ranges::count(stores_met_, mark.store) == 0;
  const bool is_suspect =
      provenance_.suspects_strangers || (!provenance_.has_place && !mark.replaces);
  if (mark.position < provenance_.from_seed_at) {
    on_unknown_past();
  } else if (is_stranger && is_suspect && provenance_.succession.step == settled) {
    on_stale(mark.position, "a store of this party that this one has never met");
  }
  if (mark.replaces) on_declared_by_another(mark.position, *mark.replaces);
}

// A store that was not running may be the image of a lost wallet. Taking a sound one for that costs
// its tokens, and the other mistake would let its clerks in.
bool Restore::is_replaced_by(ledger::Position position, CopyId copy) const {
  const Succession& own = provenance_.succession;
  if (copy == CopyId::unsaid)
    return !has_caught_up_ && !own.is_new_copy && position >= own.issued_at;
  return copy == own.copy || (copy == CopyId::all && !own.is_new_copy);
}

void Restore::on_declared_by_another(ledger::Position position, CopyId copy) {
  Succession& own = provenance_.succession;
  if (!is_replaced_by(position, copy)) {
    own.has_met_other_copy = true;
    provenance_.save(store_);
    if (copy == CopyId::unsaid) store_.when_durable([] {});  // A crash must not make it look lost.
    return on_past_read();
  }
  own.is_new_copy = false;
  on_stale(position, "that a restored store has replaced this one");
}

// A store that release 0.4 saw beside another knows a successor by its mark, which comes first.
void Restore::on_others_request() {
  if (stores_met_.empty()) on_unknown_past();
}

// Only a declaration or a mark of this store can have ended the operator's credentials.
void Restore::on_unknown_past() {
  if (provenance_.has_place || provenance_.succession.step != settled) return;
  on_sign("a past of this party that the wallet's store does not know of");
}

bool Restore::is_only_copy() const {
  return provenance_.succession.copy == CopyId::first && !provenance_.succession.has_met_other_copy;
}

void Restore::on_past_read() {
  if (provenance_.has_place || provenance_.succession.step != settled) return;
  provenance_.has_place = true;
  provenance_.save(store_);
}

void Restore::on_caught_up() {
  has_caught_up_ = true;
  bool has_learnt = std::exchange(provenance_.suspects_strangers, false);
  if (provenance_.succession.step == settled) {
    has_learnt |= std::exchange(provenance_.from_seed_at, std::nullopt).has_value();
    // Any successor from now on declares itself.
    if (provenance_.succession.is_inherited)
      has_learnt |= !std::exchange(provenance_.has_place, true);
  }
  if (!has_learnt) return;
  provenance_.save(store_);
  store_.when_durable([] {});
}

// If the sign is later than the operator's credentials, it may stand for the change that ended
// them.
void Restore::on_stale(ledger::Position position, std::string_view sign) {
  if (position >= provenance_.succession.issued_at) provenance_.has_new_administrator = false;
  const Succession::Step step = provenance_.succession.step;
  if (step == settled || position >= provenance_.cleared_at) return on_sign(sign);
  // The operator's restore came after it, so the tokens that were issued since are sound.
  marks_.become_another_store();
  set_step(step);  // It may have learnt which copy it is.
  if (step == declaring) marks_.want();
  provenance_.save(store_);
}

// A group's leader that was replaced without knowing it lacks what its successor made. It can save
// nothing and answer nobody, so only its log could mislead.
void Restore::on_sign(std::string_view sign) {
  store_.when_durable([sign = std::string(sign)] { spdlog::warn("the ledger shows {}", sign); });
  begin_restore();
  advance_generation();
}

void Restore::begin_restore() {
  const std::string_view kept = provenance_.has_new_administrator ? kFirstAdministrator : "";
  for (const std::string& name : staff_.suspend_all_but(kept)) {
    sessions_.end_all_of(name, "the wallet was restored");
  }
  consents_.forget_all();
  std::exchange(credentials_, std::make_shared<Credentials>())->have_ended = true;
  provenance_.is_on_trial |= provenance_.stage == put_back;
  provenance_.stage = unconfirmed;
  provenance_.cleared_at = kept.empty() ? 0 : provenance_.succession.issued_at;
  marks_.become_another_store();
  set_step(undeclared);
}

void Restore::set_step(Succession::Step step) {
  PLEDGER_CHECK(step != undeclared || is_unconfirmed());
  provenance_.succession.step = step;
  provenance_.is_on_trial &= step == undeclared;
  const CopyId replaced = provenance_.from_seed_at ? CopyId::all : provenance_.succession.copy;
  marks_.declare(step == declaring ? std::optional(replaced) : std::nullopt);
}

void Restore::on_change_by_clerk() {
  if (is_undeclared()) set_step(declaring);
  on_change_of_access();
}

// An undeclared store may be a trial, which the live one must not meet. Its declaration will do.
void Restore::on_change_of_access() {
  if (!is_undeclared()) marks_.want();
  advance_generation();
}

bool Restore::is_outdated(const Repair& repair) const {
  return repair.is_restore && repair.issued_at &&
         *repair.issued_at < provenance_.succession.issued_at;
}

Result<> Restore::reset_administrator(const Repair& repair, const char* why) {
  const Clerk& administrator = repair.administrator.value();
  provenance_.note(repair);
  if (provenance_.stage == put_back) begin_restore();
  PLEDGER_TRY(staff_.update(administrator));
  sessions_.end_all_of(administrator.name, why);
  return {};
}

Result<> Restore::reset_administrator(wallet::Storage& storage, const Repair& repair,
                                      const char* action) {
  auto provenance = Provenance::load(storage);
  const auto has_clerks = Staff::has_any(storage);
  PLEDGER_TRY(provenance);
  PLEDGER_TRY(has_clerks);
  if (!*has_clerks) provenance->note_new_store(repair);
  provenance->note(repair);
  ++provenance->generation;
  if (!*has_clerks) {
    PLEDGER_TRY(wallet::Marks::name_new_store(storage));
  } else if (provenance->stage != put_back && provenance->succession.step != undeclared) {
    PLEDGER_TRY(wallet::Marks::want(storage));  // Otherwise its declaration will do.
  }
  PLEDGER_TRY(AuditTrail::add(
      storage, {.type = EventType::administrator_reset, .subject = kFirstAdministrator}, action));
  PLEDGER_TRY(Staff::install(storage, repair.administrator.value()));
  return provenance->save(storage);  // Last, since it vouches for the credentials.
}

// The store goes first, so that a crash never leaves the file ahead of it.
void Restore::advance_generation() {
  ++provenance_.generation;
  provenance_.save(store_);
  const auto write = [data = data_, generation = provenance_.generation] {
    if (const Result<> written = write_generation(data, generation); !written) {
      spdlog::warn("{}; without that file, an old copy of the data folder may pass unnoticed",
                   written.error().message);
    }
  };
  store_.when_durable([write, workers = in_order_] { workers ? workers->run(write) : write(); });
}

Result<> Restore::check_confirmed() const {
  if (!is_unconfirmed()) return {};
  if (in_order_ != nullptr) {  // A hosted firm has only the page.
    return fail("restored",
                "this wallet was restored, or a restored one has replaced it. It takes nothing new "
                "until `admin` confirms its clerks and policy on the Clerks screen. Only `admin` "
                "can sign in, once the recovery sheet has set a new password");
  }
  return fail("restored",
              "this wallet was restored, or a restored one has replaced it. It takes nothing new "
              "until its clerks and policy are "
              "confirmed with `pledger wallet confirm-restore`. Until then only `admin` can sign "
              "in, with the credentials that `pledger wallet reset-admin` writes");
}

Result<> Restore::confirm() {
  PLEDGER_TRY(staff_.return_passwords());
  provenance_.stage = current;
  return {};
}

}  // namespace pledger::service
