#include "wallet/recovery/recovery_handler.h"

#include <spdlog/spdlog.h>

namespace pledger::wallet {

RecoveryHandler::RecoveryHandler(Parts parts)
    : parts_(std::move(parts)),
      losses_(parts_.store, parts_.catalogue,
              [this](MemberId id) {
                const notes::Member* member = parts_.host.follower().head()->registry().find(id);
                return member != nullptr ? member->name : "";
              }),
      replay_(
          {parts_.host, parts_.store, parts_.contracts, parts_.catalogue, parts_.book, losses_}),
      rollback_(parts_.loop, parts_.disk, parts_.store, parts_.commons,
                [this] { return label_of_batch(); }),
      reconciliation_({parts_.host, parts_.store, parts_.contracts, parts_.catalogue, parts_.book,
                       parts_.outage, losses_, replay_, rollback_, parts_.marks,
                       parts_.describe_act}) {}

Result<> RecoveryHandler::load() {
  PLEDGER_TRY(losses_.load());
  PLEDGER_TRY(replay_.load());
  return reconciliation_.load();
}

void RecoveryHandler::on_recovery() {
  parts_.store.when_durable([this] {
    if (is_closing_) return;
    if (!reconciliation_.must_read_again(validators())) return heed();
    spdlog::warn(
        "a recovery has left out seals that the wallet read. It erases nothing until it has seen "
        "that the validators serve the ledger's history");
    stands_still_ = true;
    parts_.stand_still();
    parts_.host.follower().when_all_is_readable(
        [this] { parts_.store.when_durable([this] { heed(); }); });
  });
}

void RecoveryHandler::heed() {
  if (is_closing_) return;
  const bool has_changed_the_store = reconciliation_.heed(validators());
  parts_.on_heeded(has_changed_the_store || stands_still_);
}

std::optional<DryStart> RecoveryHandler::next_start() {
  return rollback_.next_start(*validators().recovery_after(reconciliation_.epoch_read()));
}

std::optional<UndoLog::Label> RecoveryHandler::label_of_batch() const {
  const std::optional<ledger::SealHeader> seal = parts_.host.follower().last_seal_to_start_from();
  if (!seal || is_rereading()) return std::nullopt;
  return UndoLog::Label{seal->number, seal->unix_time_ms};
}

void RecoveryHandler::on_caught_up(bool is_sole_witness) {
  reconciliation_.on_caught_up(is_sole_witness);
  replay_.drop_steps_without_contract();
}

bool RecoveryHandler::knows_its_losses() const {
  return reconciliation_.epoch_read() >= validators().epoch();
}

}  // namespace pledger::wallet
