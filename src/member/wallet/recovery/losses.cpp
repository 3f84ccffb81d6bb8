#include "wallet/recovery/losses.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kLossesTable = "losses.1";               // By number.
constexpr std::string_view kConfirmedTable = "losses_confirmed.1";  // One row, with no key.
constexpr std::string_view kSeenTable = "losses_seen.1";            // At most one such row.

}  // namespace

Result<> Losses::load() {
  const auto confirmed = store_.get_as<uint64_t>(kConfirmedTable, {});
  PLEDGER_TRY(confirmed);
  last_confirmed_ = confirmed->value_or(0);
  PLEDGER_TRY(store_.get_as<uint64_t>(kSeenTable, {}).map([&](auto seen) { last_seen_ = seen; }));
  return store_.list_as<Loss>(kLossesTable).map([this](const std::vector<Loss>& losses) {
    for (const Loss& loss : losses) index(loss);
  });
}

void Losses::add(Loss loss) {
  loss.number = last() + 1;
  store_.put(kLossesTable, ordered_key(loss.number), encode(loss));
  index(loss);
}

void Losses::add_dropped(const RequestState& state, ledger::Epoch epoch) {
  const bool has_gone_on = check_confirmed().has_value();
  const uint64_t seen = last_confirmed();
  const std::optional<MemberId>& to = state.request.to;
  add({Loss::Kind::dropped, state, {}, to ? name_of_(*to) : "", epoch});
  if (!has_gone_on) return;
  confirm();
  last_seen_ = seen;
  store_.put(kSeenTable, {}, encode(seen));
}

void Losses::index(const Loss& loss) {
  all_.emplace(loss.number, loss);
  const Request& request = loss.state.request;
  if (loss.kind == Loss::Kind::answer && loss.state.outcome == Outcome::committed)
    first_positions_.try_emplace(try_of(request), loss.state.position);
  if (loss.kind == Loss::Kind::answer)
    first_receipts_.try_emplace(try_of(request), loss.state.position);
  // Its round is free again, and whatever takes that is another try.
  if (loss.kind == Loss::Kind::dropped) {
    first_receipts_.erase(try_of(request));
    dropped_.emplace(request.operation, notes::plain_ref(request.ref));
  }
  if (!may_have_acted_on(loss)) return;
  acted_on_.emplace(loss.counterparty, false, request.ref);
  if (!loss.about.empty()) acted_on_.emplace(loss.counterparty, true, loss.about);
}

std::optional<ledger::Position> Losses::first_position_of(const Request& request) const {
  const auto found = first_positions_.find(try_of(request));
  return found != first_positions_.end() ? std::optional(found->second) : std::nullopt;
}

ledger::Position Losses::first_receipt_of(const RequestState& state) const {
  const auto found = first_receipts_.find(try_of(state.request));
  return found != first_receipts_.end() ? found->second : state.position;
}

void Losses::note_wait(const RequestRecord& record, std::string why) {
  if (record.second) waits_[try_of(record.second->request())] = why;
  waits_[try_of(record.request())] = std::move(why);
}

void Losses::end_wait(const RequestRecord& record) {
  if (waits_.empty()) return;
  if (record.second) waits_.erase(try_of(record.second->request()));
  waits_.erase(try_of(record.request()));
}

const std::string* Losses::why_it_waits(const Request& request) const {
  const auto found = waits_.empty() ? waits_.end() : waits_.find(try_of(request));
  return found != waits_.end() ? &found->second : nullptr;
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
  if (std::exchange(last_seen_, std::nullopt)) store_.erase(kSeenTable, {});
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
