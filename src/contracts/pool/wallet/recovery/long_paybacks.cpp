// A lost payback comes again with all the loans that it had named, however long their new ids are.
//
// It was measured against a scan row when it was entered, and an id from after a recovery takes
// more of that. But an id changes only if its payment was lost too, and then the borrower sends
// that again. It says there that it listens, so the payback can go in an attachment.
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/recovery/pool_replay.h"
#include "wallet/recovery/request_replay.h"

namespace pledger::pool {

// Its length is not checked again. The trial sees to it that all which it names are loans.
wallet::Request PoolReplay::part_to_check(const wallet::Request& request) const {
  if (request.operation != to_wallet(Operation::pay)) return request;
  Details details = unpack_details(request.details).value();
  if (!details.needs_format4()) return request;
  details.more_loans.clear();
  details.shares.clear();
  wallet::Request part = request;
  part.ref = "0";
  part.details = pack(details);
  return part;
}

// Without its shares it goes by the waterfall, which gives the same unless it had been out of turn.
Result<> PoolReplay::fit_to_a_transaction(wallet::Request& request) const {
  const LedgerRequest payback = from_wallet(request);
  if (payback.operation != Operation::pay || is_wire(payback) ||
      sealed({judging::Counter::is_bank, *payback.to}) != 0 ||
      !unpack_details(payback.details).value().needs_format4() ||
      parts_.listening.listeners().contains(*payback.to) || fits_a_scan_row(payback)) {
    return {};
  }
  request = to_wallet(without_shares(payback));
  if (fits_a_scan_row(from_wallet(request))) return {};
  return fail(wallet::LostTransfers::kAwaited,
              "with the new ids of its loans it is too long for the borrower's wallet to read");
}

// The wallet may never have read the payback, so it listens until its payments are decided.
bool PoolReplay::expects_a_long_payback_from(MemberId bank) const {
  const wallet::RequestReplay& replay = parts_.host.replay();
  const auto is_payback = [](const wallet::TransferSpot&, const wallet::Transfer& lost) {
    return lost.operation == to_wallet(Operation::pay);
  };
  if (replay.holds_new_requests() || replay.transfers().awaits(bank, UINT64_MAX, is_payback))
    return true;
  return parts_.listening.listeners().contains(bank) &&
         std::ranges::any_of(book().payments().open(), [&](const auto& entry) {
           return entry.second.line.lender == bank &&
                  unpack_details(entry.second.details).value().is_asked_again;
         });
}

}  // namespace pledger::pool
