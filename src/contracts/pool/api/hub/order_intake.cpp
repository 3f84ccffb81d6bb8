// Orders are made from the history when they are needed, so an acceptance itself costs no more at a
// bank with a hub than at any other. A route needs them all, and a cancellation only its own. Both
// go through `take_acceptance`, so a missing row never stands for "not wired".
#include "contracts/pool/api/hub/hub.h"
#include "contracts/pool/api/hub/paybacks.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/wiring.h"
#include "contracts/pool/wallet/state_of.h"
#include "wallet/recovery/lost_transfers.h"

namespace pledger::hub {
namespace {

constexpr std::array kFollowed{pool::Operation::accept, pool::Operation::cancel};

Result<std::vector<pool::Loan>> loans_for_the_invoice(const Context& context,
                                                      const pool::Payment& payment) {
  const pool::Engine& engine = service::engine_of(context);
  const pool::Account account = engine.book().account_of(payment.line);
  return engine.lending().loans().and_then(
      [&](const pool::LoanBook* book) { return book->find_all(account, payment.ref); });
}

// Those of payments that said the same as this one. Every store counts alike.
Result<size_t> count_earlier_loans(const Context& context, const pool::Payment& payment) {
  return loans_for_the_invoice(context, payment).map([&](const auto& loans) -> size_t {
    return std::ranges::count_if(loans, [&](const pool::Loan& loan) {
      return loan.id < payment.place && loan.amount == payment.amount;
    });
  });
}

// The history has the time of its seal, and the wallet's own record that of its entry.
Result<wallet::RequestState> acceptance_in(const Context& context,
                                           const wallet::HistoryEntry& entry,
                                           const wallet::Request& request) {
  return context.wallet.find_last_of(request.operation, request.ref).map([&](const auto& saved) {
    return wallet::RequestState{request, saved ? entry.clerk : wallet::kUnknownClerk,
                                saved ? saved->entered_ms : entry.unix_time_ms,
                                wallet::Outcome::committed, entry.position};
  });
}

// A hub's file leaves only after a mark. A store that this one has replaced can make no more of
// those, but another copy that has a hub may at any moment.
bool may_another_have_wired(const Context& context, const wallet::RequestState& acceptance) {
  if (pool::state_of(*context.wallet.follower().head())->format() < ledger::Format::v4 ||
      service::maker_of(context, acceptance) == service::Maker::this_store)
    return false;
  return context.marks.last_of_others() > acceptance.position ||
         (!context.restore.is_only_copy() && context.marks.has_another_announced());
}

bool has_a_stale_finding(const Context& context, const Order& order) {
  return order.is_anothers && order.stage == OrderStage::rejected &&
         context.marks.last_of_others() > order.others_mark_at_ruling;
}

std::string why_a_retry_is_in_doubt(const Order& earlier) {
  return "The order " + earlier.id + " was for the same invoice, and may have been wired.";
}

bool predates_a_recovery(const Context& context, const pool::Payment& payment) {
  const ledger::EpochStart epoch = ledger::epoch_start_of(context.wallet.follower().head()->fields);
  return payment.place.position < epoch.first_position ||
         (epoch.epoch > 0 && pool::unpack_details(payment.details).value().is_asked_again);
}

}  // namespace

void Hub::when_up_to_date(const Call::Ptr& call, std::function<Result<>()> answer) {
  if (share_.periods.empty()) return read_history(kFollowed.size(), call, answer);
  context.wallet.when_current([this, call, answer = std::move(answer)](const Result<>& current) {
    current ? read_history(0, call, answer) : call->send_error(current.error());
  });
}

// A request that a recovery has lost or given up gets no outcome of which the hub could be told.
// Losses are kept for good, and to heed one twice does no harm, so nothing is saved.
Result<> Hub::heed_losses() {
  const auto& all = context.wallet.losses().all();
  for (auto next = all.upper_bound(last_loss_heeded_); next != all.end(); ++next) {
    if (const auto entry = entry_of_payback(next->second.state.request.ref))
      PLEDGER_TRY(look_again_at(*this, *entry, /*is_for_later=*/false));
    last_loss_heeded_ = next->first;
  }
  return {};
}

void Hub::read_history(size_t kind, const Call::Ptr& call,
                       const std::function<Result<>()>& answer) {
  const auto or_refuse = [call](const Result<>& done) {
    if (!done) call->send_error(done.error());
  };
  if (const Result<> heeded = heed_tenure(); !heeded || kind == kFollowed.size()) {
    return or_refuse(heeded.and_then([this] { return heed_losses(); })
                         .and_then([&] { return call->check_may_resume(); })
                         .and_then(answer));
  }
  if (const Result<bool> has_more = index_old_rows(); !has_more || *has_more) {
    return or_refuse(has_more.map([&](bool) {
      context.in_next_slice(call, [=, this] { return read_history(0, call, answer), Result<>(); });
    }));
  }
  if (share_.is_on() && !context.restore.is_unconfirmed()) context.marks.announce();
  const wallet::Operation operation = to_wallet(kFollowed.at(kind));
  const bool has_doubts = state_.doubts_since_ms != UINT64_MAX;
  const ledger::Position first = share_.periods.front().first;
  const uint64_t start = has_doubts || first == 0 ? 0 : wallet::sequence_after(first - 1);
  const uint64_t next = state_.next_sequences.at(kind);
  const wallet::HistoryQuery query{
      .from_sequence = std::max(start, next),
      .with_labels = wallet::label_of(operation) | wallet::kCommittedLabel,
      .newest_first = false,
      .limit = Slicer::kRows};
  const auto take = [=, this, tenure = state_.tenure](const auto& found) -> Result<> {
    PLEDGER_TRY(heed_tenure());
    const bool is_stale = tenure != state_.tenure || next != state_.next_sequences.at(kind);
    for (const wallet::HistoryEntry& entry : is_stale ? std::span(found).first(0) : found) {
      const auto* own = std::get_if<wallet::Decision>(&entry.what);
      const bool is_followed = own != nullptr && own->request.operation == operation;
      if (is_followed && kind == 0) {
        const auto acceptance = acceptance_in(context, entry, own->request);
        PLEDGER_TRY(acceptance);
        PLEDGER_TRY(take_acceptance(*acceptance, entry.unix_time_ms));
      }
      if (is_followed && kind == 1) PLEDGER_TRY(take_cancellation(own->request));
      state_.next_sequences.at(kind) = entry.sequence + 1;
    }
    if (!found.empty()) save_state();
    const bool has_more = is_stale || found.size() == Slicer::kRows;
    read_history(is_stale ? 0 : kind + (has_more ? 0 : 1), call, answer);
    return {};
  };
  context.wallet.more_history(
      query, [or_refuse, take](const auto& found) { or_refuse(found.and_then(take)); });
}

// Gives the order that this payment has, perhaps from before a recovery, or else names `fresh`.
Result<std::optional<Order>> Hub::find_or_name(const pool::Payment& payment, Order& fresh) const {
  const ledger::LedgerId ledger = id_of(context.setup.charter);
  const auto namesakes = count_earlier_loans(context, payment);
  PLEDGER_TRY(namesakes);
  std::optional<Order> lost;
  for (uint32_t earlier = 0;; ++earlier) {
    fresh.id = order_id(ledger, context.wallet.follower().self()->name, fresh, earlier);
    auto order = orders.find(fresh.id);
    PLEDGER_TRY(order);
    if (!*order && earlier >= *namesakes) return lost;
    if (!*order) continue;
    const pool::Place& was = (*order)->payment;
    const auto now =
        wallet::LostTransfers::last_known(context.wallet.store(), {was.position, was.index});
    const auto its_payment = payment_of(**order);
    PLEDGER_TRY(now);
    PLEDGER_TRY(its_payment);
    if (was == fresh.payment || pool::Place{now->position, now->index} == fresh.payment)
      return order;
    if (!*its_payment) lost = std::move(*order);
  }
}

Order Hub::order_for(const pool::Payment& payment) const {
  const auto members = context.wallet.follower().head()->registry().members();
  return {.payment = payment.place,
          .borrower = members.at(payment.line.borrower).name,
          .ref = payment.ref,
          .amount = payment.amount};
}

// Gives the acceptance's order, if it has one.
Result<std::optional<Order>> Hub::take_acceptance(const wallet::RequestState& acceptance,
                                                  uint64_t sealed_ms) {
  const wallet::Request& request = acceptance.request;
  const pool::Place place = pool::parse_place(request.ref).value();
  const auto payment = service::engine_of(context).book().payments().find(place);
  PLEDGER_TRY(payment);
  if (!*payment || (*payment)->was_accepted_late) return std::nullopt;
  Order fresh = order_for(**payment);
  fresh.value_date = pool::unpack_details(request.details).value().value_date;
  fresh.accepted_ms = sealed_ms;
  const service::Maker maker = service::maker_of(context, acceptance);
  const bool is_the_hubs =
      maker != service::Maker::another_copy &&
      (share_.has(acceptance.position) ||
       (maker == service::Maker::in_doubt && sealed_ms >= state_.doubts_since_ms));
  auto known = find_or_name(**payment, fresh);
  PLEDGER_TRY(known);
  if (*known) {
    Order& order = **known;
    if (order.payment != place) PLEDGER_TRY(orders.rebind(order, place));
    if (is_the_hubs && std::exchange(order.is_anothers, false)) orders.save(order);
    if (order.stage == OrderStage::cancelled && !service::is_called_off(context, request.ref)) {
      orders.move(order, OrderStage::unknown,
                  "A recovery of the ledger has lost the cancellation of its acceptance.");
    }
    return known;
  }
  if (!is_the_hubs || service::is_never_wired(context, request.ref)) return std::nullopt;
  return doubt_about(fresh, **payment, maker).map([&](const std::string& why) {
    orders.move(fresh, why.empty() ? OrderStage::ready : OrderStage::unknown, why);
    return std::optional(fresh);
  });
}

// Why a new order may have been wired already, or nothing.
Result<std::string> Hub::doubt_about(const Order& fresh, const pool::Payment& payment,
                                     service::Maker maker) const {
  if (predates_a_recovery(context, payment)) {
    return "Its payment is older than a recovery of the ledger, so the wallet cannot tell whether "
           "it was wired before that.";
  }
  if (maker == service::Maker::in_doubt) {
    return "It was accepted before a restore, or by another store of the wallet, so the wallet "
           "cannot tell whether the hub or a clerk has wired it.";
  }
  const auto was_a_stray = orders.was_a_stray(fresh);
  const auto others = others_for_the_invoice(fresh);
  PLEDGER_TRY(was_a_stray);
  PLEDGER_TRY(others);
  if (*was_a_stray) return "A bank's file has named it already, so it may have been wired.";
  for (const Order& other : *others) {
    const auto its_payment = payment_of(other);
    PLEDGER_TRY(its_payment);
    if (other.may_have_been_wired() && (!*its_payment || (*its_payment)->cancelled_ms))
      return why_a_retry_is_in_doubt(other);
  }
  return "";
}

// Some may come twice. A retry may have another amount, and between banks it may make no loan.
Result<std::vector<Order>> Hub::others_for_the_invoice(const Order& order) const {
  std::vector<Order> others;
  const auto add = [&](std::optional<Order>&& other) {
    if (other && other->id != order.id) others.push_back(*other);
    return other.has_value();
  };
  const ledger::LedgerId ledger = id_of(context.setup.charter);
  const std::string& bank = context.wallet.follower().self()->name;
  for (uint32_t earlier = 0;; ++earlier) {
    const Result<bool> has_one = orders.find(order_id(ledger, bank, order, earlier)).map(add);
    PLEDGER_TRY(has_one);
    if (!*has_one) break;
  }
  const auto payment = payment_of(order);
  PLEDGER_TRY(payment);
  if (!*payment) return others;
  const auto loans = loans_for_the_invoice(context, **payment);
  PLEDGER_TRY(loans);
  for (const pool::Loan& loan : *loans) {
    if (loan.id != order.payment) PLEDGER_TRY(orders.find(loan.id).map(add));
  }
  return others;
}

Result<> Hub::doubt_retries_of(const Order& order) {
  const auto others = others_for_the_invoice(order);
  PLEDGER_TRY(others);
  for (const Order& listed : *others) {
    auto other = orders.find(listed.id);
    PLEDGER_TRY(other);
    const bool is_in_a_file = (*other)->is_unheard_of();
    if ((*other)->stage != OrderStage::ready && !is_in_a_file) continue;
    orders.move(**other, OrderStage::unknown, why_a_retry_is_in_doubt(order));
    if (is_in_a_file) PLEDGER_TRY(withhold((*other)->file));
  }
  return {};
}

// A cancellation may follow its acceptance so closely that the acceptance is in no seal yet. Only
// an earlier life of the payment, which a recovery has lost, can then have been wired.
Result<std::optional<Order>> Hub::current_order(const pool::Payment& payment) {
  const std::string id = to_string(payment.place);
  const auto acceptance = context.wallet.find_last_of(to_wallet(pool::Operation::accept), id);
  PLEDGER_TRY(acceptance);
  Order fresh = order_for(payment);
  if (payment.is_open() || !*acceptance || (*acceptance)->outcome != wallet::Outcome::committed) {
    if (payment.is_open() && !share_.periods.empty() && predates_a_recovery(context, payment)) {
      return fail("conflict", id + " is older than a recovery of the ledger, and may have been "
                                   "wired before that. Once it is accepted, see its wire order");
    }
    return find_or_name(payment, fresh);
  }
  fresh.accepted_ms = payment.decided_ms.value_or(payment.unix_time_ms);
  auto order = take_acceptance(**acceptance, fresh.accepted_ms);
  if (!order || *order || payment.was_accepted_late || service::is_never_wired(context, id) ||
      !may_another_have_wired(context, **acceptance))
    return order;
  PLEDGER_TRY(find_or_name(payment, fresh));
  fresh.is_anothers = true;
  orders.move(fresh, OrderStage::unknown,
              "Another store of the wallet accepted it, so this one cannot tell whether that "
              "store's hub or clerk has wired it.");
  return fresh;
}

Result<> Hub::check_may_cancel(const pool::Place& payment) {
  PLEDGER_TRY(heed_tenure());
  const auto found = service::engine_of(context).book().payments().find(payment);
  PLEDGER_TRY(found);
  if (!*found || !(*found)->is_received || (*found)->cancelled_ms) return {};
  auto order = current_order(**found);
  PLEDGER_TRY(order);
  if (*order && has_a_stale_finding(context, **order)) {
    orders.move(**order, OrderStage::unknown,
                "It was found not to be wired, but another store of the wallet has made a mark "
                "since, so its hub may have taken it.");
  }
  if (!*order || !(*order)->may_have_been_wired()) return {};
  if ((*order)->is_anothers) {
    return fail("conflict",
                "another store of this wallet accepted " + to_string(payment) +
                    ", and may have wired it. Cancel it there, or have an administrator resolve "
                    "its wire order here as `not_wired`, with an approver's consent");
  }
  return fail("conflict", "the payment hub has wired " + to_string(payment) +
                              ", or may have. It can be cancelled once its wire order is rejected, "
                              "or an administrator has said that it was not wired");
}

// Another copy of the wallet can cancel what this one has sent. That order keeps its stage.
Result<> Hub::take_cancellation(const wallet::Request& request) {
  auto order = orders.find(pool::parse_place(request.ref).value());
  PLEDGER_TRY(order);
  if (*order && !(*order)->may_have_been_wired())
    orders.move(**order, OrderStage::cancelled, "Its acceptance was cancelled.");
  return {};
}

}  // namespace pledger::hub
