#include "service/clerks/restore.h"

#include <spdlog/spdlog.h>

namespace pledger::service {

using enum Provenance::Stage;

// The other members' files may be a little ahead of the one that showed a restore. The count leaps
// past them all, so that the next leader does not find the same restore again.
constexpr uint64_t kLeap = 1'000'000;
constexpr const char* kPassedOverTable = "passed_over.1";  // It has one row, with no key.

Result<> Restore::load() {
  const auto loaded = Provenance::load(store_);
  PLEDGER_TRY(loaded);
  provenance_ = *loaded;
  const auto passed_over = store_.get_as<ledger::Position>(kPassedOverTable, {});
  PLEDGER_TRY(passed_over);
  passed_over_ = passed_over->value_or(0);
  // A leader holds all that its group ever committed, unless every member's disk was put back.
  if (const uint64_t seen = store_.is_replicated() ? read_generation(data_) : 0;
      provenance_.generation < seen) {
    provenance_.note_put_back();
    provenance_.generation = seen + kLeap;
  }
  if (provenance_.stage == put_back) end_credentials();
  advance_generation();
  marks_.observe({.on_lost = [this] { on_forgotten("a mark of this wallet"); },
                  .on_foreign = std::bind_front(&Restore::on_others_mark, this)});
  return {};
}

void Restore::on_other_store(ledger::Position position) {
  if (provenance_.has_met_other_copy) return;
  if (was_running_at(position)) {
    provenance_.has_met_other_copy = true;
    provenance_.save(store_);
    return store_.when_durable([] {});  // At once, or a restart would take that copy for a restore.
  }
  if (!is_unconfirmed()) on_put_back("a transaction of this party");
}

void Restore::on_passed_over(ledger::Position end) {
  if (!has_caught_up_ || end <= passed_over_) return;
  passed_over_ = end;
  store_.put(kPassedOverTable, {}, encode(end));
  store_.when_durable([] {});
}

// A store that first marked while this one was away may be its successor. This one keeps its id, or
// two copies that run in turn would each be new to the other for ever.
void Restore::on_others_mark(ledger::Position position, bool was_met) {
  if (!provenance_.has_met_other_copy) return on_other_store(position);
  if (was_met || was_running_at(position) || is_unconfirmed()) return;
  spdlog::warn("the ledger shows a store of this party that this one has never met");
  suspend_clerks();
  advance_generation();
}

// This store has run since its image was taken, so credentials that were new then may have been
// ended. Those of `reset-admin --restored` are safe, since that gives the store another id.
void Restore::on_forgotten(std::string_view sign) {
  provenance_.has_new_administrator = false;
  on_put_back(sign);
}

// A group's leader that was replaced without knowing it lacks what its successor made. It can save
// nothing and answer nobody, so only its log could mislead.
void Restore::on_put_back(std::string_view sign) {
  store_.when_durable([sign = std::string(sign)] {
    spdlog::warn("the ledger shows {} that the wallet's store does not know of", sign);
  });
  end_credentials();
  advance_generation();
}

void Restore::on_caught_up() {
  has_caught_up_ = true;
  if (std::exchange(provenance_.has_new_administrator, false)) provenance_.save(store_);
}

void Restore::on_change_of_access() {
  marks_.want();
  advance_generation();
}

Result<> Restore::reset_administrator(const Repair& repair) {
  const Clerk& administrator = repair.administrator.value();
  if (repair.is_restore) {
    suspend_clerks();
    // An image that makes this repair again gets the same id, and so knows the marks that it lacks.
    marks_.become_store(
        decode<wallet::StoreId>(ByteView(encode(repair.id)).first(sizeof(wallet::StoreId)))
            .value());
  }
  PLEDGER_TRY(staff_.update(administrator));
  sessions_.end_all_of(administrator.name, "the operator set a new password for you");
  provenance_.has_new_administrator = !has_caught_up_;
  return {};
}

// The store goes first, so that a crash never leaves the file ahead of it.
void Restore::advance_generation() {
  ++provenance_.generation;
  provenance_.save(store_);
  store_.when_durable([data = data_, generation = provenance_.generation] {
    if (const Result<> written = write_generation(data, generation); !written) {
      spdlog::warn("{}; without that file, an old copy of the data folder may pass unnoticed",
                   written.error().message);
    }
  });
}

Result<> Restore::check_confirmed() const {
  if (!is_unconfirmed()) return {};
  return fail("restored",
              "this wallet was restored, and takes nothing new until its clerks and policy are "
              "confirmed with `pledger wallet confirm-restore`. Until then only `admin` can sign "
              "in, with the credentials that `pledger wallet reset-admin` writes");
}

Result<> Restore::confirm() {
  PLEDGER_TRY(staff_.return_passwords());
  provenance_.stage = current;
  return {};
}

// While `admin` is spared the store keeps the id that it had when those credentials were written.
// So an image that has them also has the id of the marks that may have ended them.
void Restore::end_credentials() {
  suspend_clerks();
  if (!provenance_.has_new_administrator) marks_.become_another_store();
}

void Restore::suspend_clerks() {
  const std::string_view kept = provenance_.has_new_administrator ? kFirstAdministrator : "";
  for (const std::string& name : staff_.suspend_all_but(kept)) {
    sessions_.end_all_of(name, "the wallet was restored");
  }
  provenance_.stage = unconfirmed;
}

}  // namespace pledger::service
