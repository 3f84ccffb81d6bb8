// The requests that a wallet enters with no clerk's asking.
#include "contracts/pool/wallet/engine.h"
#include "contracts/pool/wallet/line_rules.h"
#include "crypto/random.h"
#include "wallet/recovery/request_replay.h"

namespace pledger::pool {
namespace {

constexpr size_t kMostUnaskedAtOnce = 16 * Slicer::kRows;

}  // namespace

std::vector<wallet::Request> Engine::due_unasked(size_t most) const {
  std::vector due = unasked_requests(book(), holdings_->total(), most);
  lending_->add_unasked(due, holdings_->total() - book().reserve(), most);
  late_acceptances_->add_cancellations(due, (holdings_->total() - book().reserve()).cash, most);
  return due;
}

// It does not wait for the timer, since a clerk could spend the cash meanwhile. It answers only
// this wallet's own transaction, so its timing links no two parties. The timer sees to what is
// left.
void Engine::cancel_late_acceptances() {
  if (!host_->ready()) return;
  std::vector<wallet::Request> due;
  late_acceptances_->add_cancellations(due, (holdings_->total() - book().reserve()).cash,
                                       Slicer::kRows);
  for (const wallet::Request& request : due) {
    if (!host_->enter_unasked(request)) return;
  }
}

bool Engine::has_duties() const {
  if (host_->follower().self() == nullptr) return false;
  return !due_unasked(1).empty() || lending_->awaits_an_act() ||
         !holdings_->under_keys_before(host_->follower().self()->key_number()).empty();
}

void Engine::tidy_later() {
  const Duration pause(crypto::random_below(2 * plan::kTidyPause.count()));
  host_->loop().after(pause, lifetime_.guard([this] {
    is_time_to_tidy_ = true;
    enter_unasked(kMostUnaskedAtOnce / Slicer::kRows);
    host_->wake();
    tidy_later();
  }));
}

// Only the timer calls this. A prompt answer would let a relay link it to what it answers.
// Each slice works the requests out afresh, since a seal may have come in between.
void Engine::enter_unasked(size_t slices_left) {
  // What was worked out during a wave of lost requests would go after it, and be out of date.
  if (!host_->ready() || slices_left == 0 || host_->replay().holds_new_requests()) return;
  if (!replay_->put_back_unspent_paybacks()) return;
  const auto withdraw = [this](const wallet::RecordView& record) {
    if (!record) return;
    host_->rule(*record, wallet::Outcome::withdrawn);
    on_entered(record);
  };
  size_t entered = 0;
  for (const wallet::Request& request : due_unasked(kMostUnaskedAtOnce)) {
    if (!host_->replay().may_derive(request)) continue;
    if (const wallet::RecordView rival = host_->find_unsealed(request.operation, request.ref)) {
      // One that awaits approval would keep the wallet from sending the payment back.
      const Operation operation = from_wallet(request.operation);
      if ((is_answer(operation) || operation == Operation::cancel) && rival->state().is_held)
        withdraw(rival);
      continue;
    }
    // A clerk's release that is on its way pays the cut off too.
    if (request.operation == to_wallet(Operation::release) &&
        open_->has_under_way(Operation::release, *request.to))
      continue;
    // The wallet is full or cannot write, and the next turn of the timer will try again.
    if (!host_->enter_unasked(request)) return;
    if (lending_->is_to_be_withdrawn(request))
      withdraw(host_->find_unsealed(request.operation, request.ref));
    if (++entered < Slicer::kRows) continue;
    return host_->store().in_next_slice(
        lifetime_.guard([this, slices_left] { enter_unasked(slices_left - 1); }));
  }
}

}  // namespace pledger::pool
