#include "contracts/pool/api/wiring.h"

#include <fmt/format.h>

#include "contracts/pool/api/hub_share.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/wallet/codes.h"

namespace pledger::service {
namespace {

std::string how_to_wire(const Context& context, const wallet::Request& acceptance) {
  const notes::Member& payer =
      context.wallet.follower().head()->registry().members().at(acceptance.to.value());
  std::string order = fmt::format("You accepted it, so you wire {} to {}, once.",
                                  to_string(acceptance.amount), payer.name);
  if (payer.role != notes::Role::bank) return order;
  return order + " If this pays back what you owe that bank, send no other wire for that.";
}

std::string instruction(const Context& context, const Call& call, Wirer wirer,
                        const RequestState& state) {
  if (wirer == Wirer::you) return how_to_wire(context, state.request);
  if (wirer == Wirer::you_if_fresh) {
    return "Do not wire it yet. The wallet is not level with the ledger, so ask again once it is.";
  }
  if (wirer == Wirer::unknown && !context.wallet.ready()) {
    return "Do not wire it yet. The wallet has restarted, so ask again once it reaches the ledger.";
  }
  if (wirer == Wirer::unknown && !call.check_rights_hold())
    return "Do not wire it yet. Your access changed while this call waited, so ask again.";
  if (wirer == Wirer::unknown && state.clerk != wallet::kUnknownClerk) {
    return fmt::format(
        "Do not wire it. A clerk called {} accepted it before the wallet was restored, so ask an "
        "administrator whether it was wired.",
        state.clerk);
  }
  if (wirer == Wirer::unknown && context.wallet.losses().may_have_acted_on(
                                     state.request, engine_of(context).about(state.request))) {
    return "Do not wire it. A recovery of the ledger lost an earlier acceptance of this payment, "
           "so "
           "ask an administrator whether it was wired then.";
  }
  if (wirer == Wirer::unknown) {
    return "Do not wire it. The wallet cannot tell who accepted it, so ask an administrator.";
  }
  if (wirer == Wirer::nobody) return state.outcome ? "Do not wire it." : "Do not wire it yet.";
  if (context.audit_trail.was_removed_since(state.clerk, state.entered_ms)) {
    return fmt::format(
        "Do not wire it. A clerk called {} accepted it and has since been removed, so ask an "
        "administrator whether it was wired.",
        state.clerk);
  }
  return fmt::format("Do not wire it. {} accepted it first, and wires it.",
                     state.clerk.empty() ? "A clerk of another copy of the wallet" : state.clerk);
}

// An entry of history has the time of its seal, and a name may change hands before that.
Result<RequestState> with_time_of_entry(const Context& context, RequestState state) {
  if (state.outcome != wallet::Outcome::committed ||
      !may_have_changed_hands(context, state.clerk, 0)) {
    return state;
  }
  const auto saved = context.wallet.find(state.request.operation, state.request.ref);
  PLEDGER_TRY(saved);
  return saved->value_or(state);
}

std::optional<Wiring> wiring_if_called_off(const Context& context, const std::string& id) {
  const auto off = [](Wirer by, std::string message) {
    return Wiring{by, std::move(message), true};
  };
  const auto accepted = context.wallet.find(to_wallet(pool::Operation::accept), id);
  if (accepted && *accepted && is_opening((*accepted)->request))
    return off(Wirer::nobody, "Do not wire it. Another system has paid it out.");
  const pool::Engine& engine = engine_of(context);
  const pool::Place place = pool::parse_place(id).value();
  const auto payment = engine.book().payments().find(place);
  const auto cancellation = context.wallet.find(to_wallet(pool::Operation::cancel), id);
  const bool is_asked =
      cancellation && *cancellation && status_of(**cancellation) <= Status::committed;
  const bool is_cancelled = is_asked && (*cancellation)->outcome;
  if (payment && *payment && (*payment)->was_accepted_late) {
    if (is_cancelled || engine.late_acceptances().will_cancel(place)) {
      return off(Wirer::nobody,
                 "Do not wire it. Its line was stopped or cut first, so the payment goes back.");
    }
    return off(Wirer::unknown,
               "Do not wire it. Its line was stopped or cut first, so ask an administrator to "
               "cancel it unless it was wired.");
  }
  if (is_cancelled) return off(Wirer::nobody, "Do not wire it. Its acceptance was cancelled.");
  if (accepted && payment && cancellation && !is_asked) return std::nullopt;
  // The cancellation may yet be rejected.
  return off(Wirer::unknown,
             "Do not wire it yet. A clerk has asked to cancel its acceptance, so ask again once "
             "that is decided.");
}

// What another copy has accepted is no order of this one's.
std::optional<Wiring> wiring_if_not_a_clerks(const Context& context, const RequestState& state) {
  if (state.outcome != wallet::Outcome::committed || state.clerk.empty() ||
      maker_of(context, state) == Maker::another_copy)
    return std::nullopt;
  const auto share = HubShare::load(context.wallet.store());
  const auto taker = share ? share->taker_of(context, state.position) : HubShare::Taker::in_doubt;
  if (taker == HubShare::Taker::clerk) return std::nullopt;
  if (taker == HubShare::Taker::hub)
    return Wiring{Wirer::hub, "Do not wire it. The payment hub does."};
  return Wiring{Wirer::unknown,
                "Do not wire it. The wallet cannot tell whether the payment hub does, so ask again "
                "in a minute, and then ask an administrator."};
}

constexpr std::string_view kRepaid = "repaid";

// A loan that was set off as it was accepted is no sign that its money has gone out.
std::optional<std::string_view> how_closed(const pool::Engine& engine, const pool::Place& id) {
  const auto book = engine.lending().loans();
  const auto payment = engine.book().payments().find(id).value_or(std::nullopt);
  if (!book || !payment) return std::nullopt;
  const auto loan = (*book)->find(engine.book().account_of(payment->line), id);
  if (!loan || !*loan || (*loan)->cancelled_ms) return std::nullopt;
  const pool::LoanStanding standing = final_standing(**loan);
  if (standing.outstanding > impairment_of(**loan, {}, standing).written_off) return std::nullopt;
  if (standing.outstanding > notes::Amount{}) return "written off";
  if (standing.principal_waived > notes::Amount{}) return "closed with a waiver";
  const auto is_paybacks = [&](const pool::Instalment& one) {
    return !one.undone_ms && one.step != (*loan)->step;
  };
  if ((*loan)->filed_sums.empty() && std::ranges::none_of((*loan)->instalments, is_paybacks))
    return std::nullopt;
  return kRepaid;
}

}  // namespace

bool is_opening(const wallet::Request& acceptance) {
  return pool::unpack_details(acceptance.details).value_or(pool::Details()).is_opening;
}

bool is_closed(const Context& context, const pool::Place& payment) {
  return how_closed(engine_of(context), payment).has_value();
}

std::optional<std::string_view> how_given_up(const Context& context, const pool::Place& payment) {
  const auto how = how_closed(engine_of(context), payment);
  return how == kRepaid ? std::nullopt : how;
}

Maker maker_of(const Context& context, const RequestState& acceptance) {
  if (context.restore.is_unconfirmed() ||
      context.audit_trail.was_restored_since(acceptance.entered_ms))
    return Maker::in_doubt;
  if (!acceptance.clerk.empty() && acceptance.clerk != wallet::kUnknownClerk)
    return Maker::this_store;
  return context.restore.is_only_copy() ? Maker::in_doubt : Maker::another_copy;
}

bool is_called_off(const Context& context, const std::string& payment_id) {
  return wiring_if_called_off(context, payment_id).has_value();
}

bool is_never_wired(const Context& context, const std::string& payment_id) {
  return wiring_if_called_off(context, payment_id).value_or(Wiring()).by == Wirer::nobody;
}

Wirer who_wires(const Context& context, const Call& call, std::string_view clerk,
                uint64_t entered_ms) {
  if (clerk == wallet::kUnknownClerk) return Wirer::unknown;
  if (clerk.empty() || context.audit_trail.was_removed_since(clerk, entered_ms)) {
    return Wirer::another;
  }
  if (may_have_changed_hands(context, clerk, entered_ms)) return Wirer::unknown;
  if (clerk != call.clerk.name) return Wirer::another;
  // The caller may be an earlier clerk of that name, or the same one with a new token.
  if (!call.check_rights_hold()) return Wirer::unknown;
  return call.has_fresh_books ? Wirer::you : Wirer::you_if_fresh;
}

bool may_have_changed_hands(const Context& context, std::string_view clerk, uint64_t since_ms) {
  return context.audit_trail.was_removed_since(clerk, since_ms) ||
         context.audit_trail.was_restored_since(since_ms) || context.restore.is_unconfirmed() ||
         !context.wallet.ready();
}

Wiring wiring_of(const Context& context, const Call& call, const RequestState& acceptance) {
  if (auto instead = wiring_if_called_off(context, acceptance.request.ref))
    return std::move(*instead);
  if (auto instead = wiring_if_not_a_clerks(context, acceptance)) return std::move(*instead);
  RequestState unreadable = acceptance;
  unreadable.clerk = wallet::kUnknownClerk;
  const RequestState state = with_time_of_entry(context, acceptance).value_or(unreadable);
  const Wirer wirer = state.outcome == wallet::Outcome::committed
                          ? who_wires(context, call, state.clerk, state.entered_ms)
                          : Wirer::nobody;
  // If the acceptance is news to the wallet, nobody can have wired it, whatever has come since.
  const bool may_have_gone = (wirer == Wirer::you || wirer == Wirer::you_if_fresh) &&
                             state.position < call.position_at_arrival;
  const pool::Place id = pool::parse_place(state.request.ref).value();
  if (const auto how = may_have_gone ? how_closed(engine_of(context), id) : std::nullopt) {
    return {Wirer::nobody,
            fmt::format("Do not wire it. Its loan has been {}. If it was never wired, tell an "
                        "administrator.",
                        *how),
            true};
  }
  return {wirer, instruction(context, call, wirer, state)};
}

void add_wiring(const Context& context, const Call& call, const RequestState& shown,
                nlohmann::json& view) {
  if (shown.request.operation != to_wallet(pool::Operation::accept)) return;
  constexpr std::array kNames{"you", "another", "unknown", "nobody", "unknown", "hub"};
  const Wiring wiring = wiring_of(context, call, shown);
  view["wire"] = {{"by", kNames.at(static_cast<size_t>(wiring.by))}, {"message", wiring.message}};
}

}  // namespace pledger::service
