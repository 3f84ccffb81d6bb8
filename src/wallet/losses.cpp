#include "wallet/losses.h"

#include <algorithm>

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
  loss.number = std::max(last(), last_confirmed_) + 1;
  store_.put(kLossesTable, ordered_key(loss.number), encode(loss));
  index(loss);
}

void Losses::index(const Loss& loss) {
  all_.emplace(loss.number, loss);
  const Request& request = loss.state.request;
  if (loss.kind == Loss::Kind::doubt) doubts_[encode(request)] = loss.number;
  if (!may_have_acted_on(loss)) return;
  acted_on_.emplace(std::tuple(request.to, false, request.ref), loss.number);
  if (!loss.about.empty()) acted_on_.emplace(std::tuple(request.to, true, loss.about), loss.number);
}

void Losses::on_sealed(const Request& request, ledger::Epoch epoch) {
  const auto doubt = doubts_.extract(encode(request));
  if (!doubt || all_.at(doubt.mapped()).epoch <= epoch) return;
  all_.erase(doubt.mapped());
  store_.erase(kLossesTable, ordered_key(doubt.mapped()));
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
  last_confirmed_ = std::max(last(), last_confirmed_);
  store_.put(kConfirmedTable, {}, encode(last_confirmed_));
}

bool Losses::may_have_acted_on(const Loss& loss) const {
  return loss.kind <= Loss::Kind::doubt && catalogue_.clerk_acts_on(loss.state.request.operation) &&
         loss.state.outcome.value_or(Outcome::committed) == Outcome::committed;
}

bool Losses::may_have_acted_on(const Request& request, const std::string& about) const {
  const auto has = [&](bool is_about, const std::string& text) {
    const auto [first, end] = acted_on_.equal_range({request.to, is_about, text});
    return std::any_of(first, end,
                       [this](const auto& entry) { return all_.contains(entry.second); });
  };
  return has(false, request.ref) || has(true, about);
}

}  // namespace pledger::wallet
