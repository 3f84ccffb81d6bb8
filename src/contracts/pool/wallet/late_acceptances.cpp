#include "contracts/pool/wallet/late_acceptances.h"

#include "contracts/pool/wallet/line_rules.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kToCancelTable = "late_acceptances.1";         // By payment.
constexpr std::string_view kUntoldFromTable = "late_acceptances_from.1";  // One row, with no key.

}  // namespace

Result<> LateAcceptances::load() {
  const auto from = host_.store().get_as<ledger::Position>(kUntoldFromTable, {});
  const auto places = host_.store().list_as<Place>(kToCancelTable);
  PLEDGER_TRY(from);
  PLEDGER_TRY(places);
  untold_from_ = *from;
  to_cancel_.insert(places->begin(), places->end());
  return {};
}

void LateAcceptances::on_ready() {
  const ledger::Position end = host_.follower().head()->header.end;
  if (host_.follower().self()->role != notes::Role::bank || (untold_from_ && untold_from_ <= end))
    return;
  untold_from_ = end;
  host_.store().put(kUntoldFromTable, {}, encode(*untold_from_));
}

bool LateAcceptances::apply(const LineBook::Occasion& occasion,
                            std::span<const wallet::HistoryLine> lines, bool is_own) {
  const bool may_cancel = is_own && untold_from_ && occasion.position >= *untold_from_ &&
                          check_has_loans(occasion.format);
  bool has_more = false;
  for (const wallet::HistoryLine& line : lines) {
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    if (own == nullptr || own->outcome != wallet::Outcome::committed) continue;
    const Operation operation = from_wallet(own->request.operation);
    if (operation != Operation::accept && operation != Operation::cancel) continue;
    const Place place = parse_place(own->request.ref).value();
    if (operation == Operation::cancel) {
      if (to_cancel_.erase(place) > 0) host_.store().erase(kToCancelTable, encode(place));
    } else if (may_cancel) {
      const auto payment = lines_.payments().find(place).value_or(std::nullopt);
      if (!payment || !payment->was_accepted_late) continue;
      to_cancel_.insert(place);
      host_.store().put(kToCancelTable, encode(place), encode(place));
      has_more = true;
    }
  }
  return has_more;
}

void LateAcceptances::add_cancellations(std::vector<wallet::Request>& requests, Amount cash,
                                        size_t most) const {
  for (const Place& place : to_cancel_) {
    if (requests.size() >= most) return;
    const auto payment = lines_.payments().find(place).value_or(std::nullopt);
    if (!payment || !payment->was_accepted_late) continue;  // A recovery lost the acceptance.
    const bool is_to_bank =
        host_.follower().head()->registry().find(payment->line.borrower)->role == notes::Role::bank;
    const bool is_owed = is_to_bank || payment->amount <= lines_.line(payment->line).paid_out;
    if (!is_owed || payment->amount > cash) continue;
    cash -= payment->amount;
    requests.push_back(answer_to(*payment, Operation::cancel));
  }
}

}  // namespace pledger::pool
