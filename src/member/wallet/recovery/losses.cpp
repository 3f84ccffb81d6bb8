#include "wallet/recovery/losses.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kLossesTable = "losses.1";               // By number.
constexpr std::string_view kConfirmedTable = "losses_confirmed.1";  // One row, with no key.

}  // namespace

Result<> Losses::load() {
  const auto confirmed = store_.get_as<uint64_t>(kConfirmedTable, {});
  PLEDGER_TRY(confirmed);
  last_confirmed_ = confirmed->value_or(0);
  return store_.list_as<Loss>(kLossesTable).map([this](const std::vector<Loss>& losses) {
    for (const Loss& loss : losses) index(loss);
  });
}

void Losses::add(Loss loss) {
  loss.number = last() + 1;
  store_.put(kLossesTable, ordered_key(loss.number), encode(loss));
  index(loss);
}

void Losses::index(const Loss& loss) {
  all_.emplace(loss.number, loss);
  const Request& request = loss.state.request;
  if (loss.kind == Loss::Kind::answer && loss.state.outcome == Outcome::committed)
    first_positions_.try_emplace({request.operation, request.ref, request.round},
                                 loss.state.position);
  if (!may_have_acted_on(loss)) return;
  acted_on_.emplace(loss.counterparty, false, request.ref);
  if (!loss.about.empty()) acted_on_.emplace(loss.counterparty, true, loss.about);
}

std::optional<ledger::Position> Losses::first_position_of(const Request& request) const {
  const auto found = first_positions_.find({request.operation, request.ref, request.round});
  return found != first_positions_.end() ? std::optional(found->second) : std::nullopt;
}

Result<> Losses::check_confirmed() const {
  if (last() <= last_confirmed_) return {};
  return fail(
      "recovered",
      "the ledger was recovered, and has lost answers that this wallet gave. It takes and "
      "sends nothing until an administrator has gone through `pledger wallet recovery`, and "
      "run `pledger wallet confirm-recovery`");
}

void Losses::confirm() {
  last_confirmed_ = last();
  store_.put(kConfirmedTable, {}, encode(last_confirmed_));
}

bool Losses::may_have_acted_on(const Loss& loss) const {
  return loss.kind <= Loss::Kind::doubt && catalogue_.clerk_acts_on(loss.state.request.operation) &&
         loss.state.outcome.value_or(Outcome::committed) == Outcome::committed;
}

bool Losses::may_have_acted_on(const Request& request, const std::string& about) const {
  if (acted_on_.empty()) return false;
  const std::string name = request.to ? name_of_(*request.to) : "";
  return acted_on_.contains({name, false, request.ref}) || acted_on_.contains({name, true, about});
}

}  // namespace pledger::wallet
