#include "contracts/pool/wallet/loans/stated_principal.h"

#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/codes.h"

namespace pledger::pool {
namespace {

// By reference and round. A recovery leaves it, since what was lost comes back with a value date.
constexpr std::string_view kStatedPrincipalTable = "stated_principal.1";

bool is_principal_alone(const LedgerRequest& request) {
  return request.operation == Operation::pay && !is_wire(request) &&
         whole_sum_of(request) == request.amount;
}

bool is_dated(const LedgerRequest& request) {
  return unpack_details(request.details).value().value_date.has_value();
}

// Gives each payback that has a bit in the serial, with that bit. The borrower's box holds fewer.
void for_each_bit(std::span<const Decision> decisions, auto visit) {
  uint32_t bit = 1;
  for (const auto& [request, outcome] : decisions) {
    if (outcome != Outcome::committed || !is_principal_alone(request)) continue;
    visit(request, bit);
    bit <<= 1U;
  }
}

}  // namespace

// One that release 0.5 saved, or that a recovery has lost, may be a wire that was split.
void StatedPrincipal::on_entered(const wallet::RequestRecord& record) {
  if (record.is_from_earlier_run || record.is_asked_again || record.request().details.empty())
    return;
  const LedgerRequest request = from_wallet(record.request());
  if (is_principal_alone(request) && is_dated(request))
    store_.put(kStatedPrincipalTable, encode(request.ref, request.round), {0});
}

void StatedPrincipal::mark(Serial& serial, std::span<const Decision> decisions,
                           std::span<const wallet::RecordView> records) {
  for_each_bit(decisions, [&](const LedgerRequest& booked, uint32_t bit) {
    const auto is_its_record = [&](const wallet::RecordView& record) {
      return from_wallet(record->request()).identity() == booked.identity();
    };
    const LedgerRequest asked =
        from_wallet((*std::ranges::find_if(records, is_its_record))->request());
    if (is_wire(asked) || (is_dated(asked) && !is_noted(asked))) return;
    serial.stated_principal |= bit;
    // Its receipt shows the day that it has been given before any seal shows the serial.
    if (!is_dated(asked) && is_dated(booked))
      store_.put(kStatedPrincipalTable, encode(asked.ref, asked.round), {0});
  });
}

void StatedPrincipal::on_read(const Serial& serial, std::span<const Decision> decisions) {
  for_each_bit(decisions, [&](const LedgerRequest& booked, uint32_t bit) {
    const Bytes key = encode(booked.ref, booked.round);
    (serial.stated_principal & bit) != 0 ? store_.put(kStatedPrincipalTable, key, {0})
                                         : store_.erase(kStatedPrincipalTable, key);
  });
}

void StatedPrincipal::mark_answers(std::span<wallet::HistoryLine> lines,
                                   absl::FunctionRef<bool(const wallet::Request&)> is_wired) const {
  for (wallet::HistoryLine& line : lines) {
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    if (own == nullptr || own->request.details.empty()) continue;
    const LedgerRequest booked = from_wallet(own->request);
    Details details = unpack_details(booked.details).value();
    if (!is_principal_alone(booked) || !details.value_date || details.passing != Passing::nothing)
      continue;
    details.passing = Passing::newer_loans;
    if (own->outcome == wallet::Outcome::committed ? is_noted(booked) : is_wired(own->request))
      line.details_as_entered = pack(details);
  }
}

// Another copy's payback that failed has no bit, but a wire would have failed as a whole sum.
bool StatedPrincipal::contains(const wallet::RequestState& payback) const {
  const LedgerRequest request = from_wallet(payback.request);
  const bool failed_elsewhere =
      payback.clerk.empty() && payback.outcome > wallet::Outcome::committed;
  return (failed_elsewhere && is_principal_alone(request)) || is_noted(request);
}

// Another copy's wire may have taken the reference since the row was saved. After a read that fails
// the store saves nothing more.
bool StatedPrincipal::is_noted(const LedgerRequest& payback) const {
  const Bytes key = encode(payback.ref, payback.round);
  return is_principal_alone(payback) &&
         store_.get(kStatedPrincipalTable, key).value_or(std::nullopt).has_value();
}

}  // namespace pledger::pool
