#include "contracts/pool/rules/reader.h"

#include "contracts/pool/rules/memo.h"
#include "notes/boxes.h"

namespace pledger::pool {

std::optional<Effects> read_own(const State& state, const notes::ViewingKey& key, MemberId self,
                                const ledger::ScanRow& row, const ledger::DetailRow& detail) {
  auto own = notes::open_own(state.scope(), state.registry(), key, self, row, detail);
  std::optional<OwnMemo> memo = own ? decode_own_memo(own->record.memo) : std::nullopt;
  if (!memo) return std::nullopt;
  Effects effects{std::move(own->record.spent), std::move(own->kept), std::move(memo->decisions)};
  if (memo->opening) {
    for (const notes::HeldNote& held : effects.notes) effects.opened += balances_of(held.note);
  }
  return effects;
}

std::optional<Effects> read_received(const State& state, const notes::ViewingKey& key,
                                     MemberId self, MemberId sender, const ledger::ScanRow& row) {
  const auto received =
      notes::open_received(state.scope(), state.registry(), key, self, sender, row);
  if (!received) return std::nullopt;
  const Result<PeerMemo> memo = decode<PeerMemo>(received->memo);
  if (!memo) return std::nullopt;

  const Balances total = balances_of(received->held.note);
  Effects effects{.notes = {received->held}};
  for (const Transfer& transfer : {Transfer{sender, Operation::grant, memo->granted},
                                   Transfer{sender, Operation::release, total.room - memo->granted},
                                   Transfer{sender, Operation::pay, total.cash}}) {
    if (transfer.amount != Amount{}) effects.received.push_back(transfer);
  }
  return effects;
}

}  // namespace pledger::pool
