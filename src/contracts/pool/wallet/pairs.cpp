#include "contracts/pool/wallet/pairs.h"

#include "contracts/pool/wallet/codes.h"
#include "notes/ref.h"

namespace pledger::pool {
namespace {

using wallet::RecordView;
using wallet::RequestRecord;
using wallet::Ticket;

constexpr std::string_view kLinksTable = "payment_links.1";  // By the payment's ticket.
constexpr std::string_view kHalvesTable = "pairs.1";         // By reference, operation and round.
constexpr std::string_view kUnpaidTable = "unpaid_draws.1";  // By ticket.
// Release 0.3 kept the payment of each pair that was under way, by its reference.
constexpr std::string_view kOldPairsTable = "paired_payments.1";

Bytes key_of(const wallet::Request& half) { return encode(half.ref, half.operation, half.round); }

bool can_pay_for(const wallet::RequestState& draw, const wallet::Request& pay) {
  return draw.request.amount == pay.amount &&
         draw.outcome.value_or(wallet::Outcome::committed) == wallet::Outcome::committed;
}

bool has_failed(const wallet::RequestState& state) {
  return state.outcome.value_or(wallet::Outcome::committed) != wallet::Outcome::committed;
}

// Release 0.3 saved nothing of a pair that had ended, and the seed restores nothing of one. When
// its draw fails, a payment is turned down and never refused.
Result<std::optional<Pair>> failed_pair_of(const wallet::Wallet& wallet,
                                           const wallet::RequestState& half) {
  if (!has_failed(half)) return std::nullopt;
  const bool is_draw = half.request.operation == to_wallet(Operation::draw);
  const auto other =
      wallet.find(to_wallet(is_draw ? Operation::pay : Operation::draw), half.request.ref);
  PLEDGER_TRY(other);
  if (!*other || !has_failed(**other)) return std::nullopt;
  const wallet::RequestState& draw = is_draw ? half : **other;
  const wallet::RequestState& pay = is_draw ? **other : half;
  const bool is_turned_down =
      pay.outcome == wallet::Outcome::withdrawn || pay.outcome == wallet::Outcome::rejected;
  // Each half takes its own next round, so an earlier try of one alone makes them differ.
  const bool is_one_try = draw.request.round == pay.request.round ||
                          pay.position == draw.position ||
                          (pay.declined_by.empty() && pay.position > draw.position);
  const bool is_pair = is_turned_down && is_one_try && draw.clerk == pay.clerk &&
                       draw.request.amount == pay.request.amount;
  return is_pair ? std::optional(Pair{draw.request, pay.request}) : std::nullopt;
}

}  // namespace

Result<> Pairs::load() {
  const auto links = host_.store().list_as<Link>(kLinksTable);
  PLEDGER_TRY(links);
  for (const Link& link : *links) remember(link);
  const auto unpaid = host_.store().list_as<Ticket>(kUnpaidTable);
  PLEDGER_TRY(unpaid);
  unpaid_.insert(unpaid->begin(), unpaid->end());
  return convert_old_pairs();
}

// Such a row could be left from an earlier try, or name a colleague's draw.
Result<> Pairs::convert_old_pairs() {
  const auto rows = host_.store().list_as<wallet::Request>(kOldPairsTable);
  PLEDGER_TRY(rows);
  for (const wallet::Request& row : *rows) {
    host_.store().erase(kOldPairsTable, encode(row.ref));
    const RecordView draw = host_.find_unsealed(to_wallet(Operation::draw), row.ref);
    const RecordView pay = host_.find_unsealed(row.operation, row.ref);
    if (!pay) continue;
    if (!draw) {
      save({.pay = pay->ticket(), .bank = pay->request().to, .stage = Stage::drawn});
    } else if (draw->ticket() < pay->ticket() && can_pay_for(draw->state(), pay->request())) {
      const bool is_own = draw->state().clerk == pay->state().clerk;
      is_own ? join(*draw, *pay) : save({pay->ticket(), draw->ticket()});
    }
  }
  return {};
}

void Pairs::join(const wallet::Wallet& wallet, std::span<const wallet::Request> payments,
                 std::span<const RecordView> fresh) {
  std::map<std::pair<wallet::Operation, std::string>, RecordView> by_name;
  for (const RecordView& record : fresh) {
    by_name[{record->request().operation, notes::plain_ref(record->request().ref)}] = record;
  }
  for (const wallet::Request& payment : payments) {
    const std::string ref = notes::plain_ref(payment.ref);
    const RecordView draw = by_name[{to_wallet(Operation::draw), ref}];
    const RecordView pay = by_name[{payment.operation, ref}];
    if (draw && pay) {
      join(*draw, *pay);
    } else if (pay) {
      join_earlier_draw(wallet, *pay);
    } else if (draw) {
      host_.rule(*draw, wallet::Outcome::withdrawn);
    }
  }
}

void Pairs::join(const RequestRecord& draw, const RequestRecord& pay) {
  save({pay.ticket(), draw.ticket(), pay.request().to});
  const Pair pair{draw.request(), pay.request()};
  save(pair.draw, pair);
  save(pair.pay, pair);
}

void Pairs::join_earlier_draw(const wallet::Wallet& wallet, const RequestRecord& pay) {
  const auto draw =
      wallet.find(to_wallet(Operation::draw), pay.request().ref).value_or(std::nullopt);
  if (!draw || !can_pay_for(*draw, pay.request())) {
    return host_.rule(pay, wallet::Outcome::withdrawn);
  }
  const RecordView unsealed = host_.find_unsealed(draw->request.operation, draw->request.ref);
  if (unsealed) save({pay.ticket(), unsealed->ticket()});
  save(pay.request(), {draw->request, pay.request()});
}

// A file's plain payment gets the outcome of the file's order, whatever became of a draw before it.
void Pairs::follow_pending_draw(const RequestRecord& pay) {
  if (pay.saved.file != 0 || links_.contains(pay.ticket())) return;
  const RecordView draw = host_.find_unsealed(to_wallet(Operation::draw), pay.request().ref);
  if (!draw || draw->ticket() > pay.ticket()) return;
  if (can_pay_for(draw->state(), pay.request())) {
    save({pay.ticket(), draw->ticket()});
  } else if (has_failed(draw->state())) {
    // The failure is saved only with its seal, so after a restart the draw could look pending.
    save({.pay = pay.ticket(), .stage = Stage::drawn});
  }
}

void Pairs::on_drawn(const RequestRecord& pay) {
  Link link = links_.at(pay.ticket());
  link.stage = pay.state().is_held ? Stage::drawn : Stage::funded;
  save(link);
}

void Pairs::on_unpaid(Ticket draw) {
  unpaid_.insert(draw);
  host_.store().put(kUnpaidTable, wallet::ordered_key(draw), encode(draw));
}

void Pairs::forget_unpaid(Ticket draw) {
  if (unpaid_.erase(draw) > 0) host_.store().erase(kUnpaidTable, wallet::ordered_key(draw));
}

void Pairs::on_settled(Ticket ticket) {
  forget_unpaid(ticket);
  const auto link = links_.extract(ticket);
  if (!link) return;
  drawing_.erase({link.mapped().draw, ticket});
  host_.store().erase(kLinksTable, wallet::ordered_key(ticket));
}

const Pairs::Link* Pairs::link_of(Ticket pay) const {
  const auto found = links_.find(pay);
  return found != links_.end() ? &found->second : nullptr;
}

std::vector<Pairs::Link> Pairs::links_to(Ticket draw) const {
  std::vector<Link> links;
  for (auto next = drawing_.lower_bound({draw, 0}); next != drawing_.end() && next->first == draw;
       ++next) {
    links.push_back(links_.at(next->second));
  }
  return links;
}

Result<std::optional<Pair>> Pairs::pair_of(const wallet::Wallet& wallet,
                                           const wallet::RequestState& half) const {
  const wallet::Request& request = half.request;
  const Operation operation = from_wallet(request.operation);
  if (operation != Operation::draw && operation != Operation::pay) return std::nullopt;
  auto pair = host_.store().get_as<Pair>(kHalvesTable, key_of(request));
  PLEDGER_TRY(pair);
  if (!*pair) return failed_pair_of(wallet, half);
  // Another copy of the wallet may have given the round other content.
  if ((*pair)->draw != request && (*pair)->pay != request) return std::nullopt;
  return pair;
}

bool Pairs::may_await_withdrawal(const wallet::RequestState& draw,
                                 const std::optional<wallet::RequestState>& pay) {
  if (!has_failed(draw) || !draw.clerk.empty()) return false;
  if (!pay) return true;
  return pay->outcome && pay->position < draw.position;
}

std::optional<wallet::Request> Pairs::half_that_is_ending(const wallet::RequestState& draw,
                                                          const wallet::RequestState& pay) const {
  const wallet::RequestState& half = has_failed(draw) ? pay : draw;
  if (half.outcome || !(has_failed(draw) || has_failed(pay))) return std::nullopt;
  const RecordView record = host_.find_unsealed(half.request.operation, half.request.ref);
  const Link* link = link_of(record->ticket());
  const bool is_ending = record->saved.ruling || (link != nullptr && link->stage == Stage::drawing);
  return is_ending ? std::optional(half.request) : std::nullopt;
}

std::string Pairs::name_of_bank(const Pair& pair) const {
  const wallet::SharedSeal& head = host_.follower().head();
  const notes::Member* bank = head ? head->registry().find(pair.pay.to.value()) : nullptr;
  return bank != nullptr ? bank->name : "";
}

void Pairs::remember(const Link& link) {
  links_[link.pay] = link;
  link.stage == Stage::drawing ? void(drawing_.emplace(link.draw, link.pay))
                               : void(drawing_.erase({link.draw, link.pay}));
}

void Pairs::save(const Link& link) {
  remember(link);
  forget_unpaid(link.draw);
  host_.store().put(kLinksTable, wallet::ordered_key(link.pay), encode(link));
}

void Pairs::save(const wallet::Request& half, const Pair& pair) {
  host_.store().put(kHalvesTable, key_of(half), encode(pair));
}

}  // namespace pledger::pool
