#include "contracts/pool/rules/earlier/memo1.h"

#include <algorithm>

namespace pledger::pool::format1 {
namespace {

struct PlainDecision {
  Operation operation{};
  Outcome outcome{};
  uint16_t round = 0;
  Amount amount;
  std::array<char, 64> ref{};  // Padded with zeros, which no ref holds.
};

struct Memo {
  bool opening = false;
  MemberId counterparty = 0;
  std::vector<PlainDecision> decisions;
};

}  // namespace

std::optional<OwnMemo> own_memo_in(ByteView bytes) {
  const Result<Memo> old = decode<Memo>(bytes);
  if (!old) return std::nullopt;
  OwnMemo memo{old->opening};
  for (const PlainDecision& decision : old->decisions) {
    LedgerRequest request{.operation = decision.operation,
                          .ref = {decision.ref.begin(), std::ranges::find(decision.ref, '\0')},
                          .amount = decision.amount,
                          .round = decision.round};
    if (has_counterparty(request.operation)) request.to = old->counterparty;
    memo.decisions.push_back({std::move(request), decision.outcome});
  }
  return memo;
}

// The memo is the room that was granted. The rest was released, and all the cash was paid.
std::optional<std::vector<LedgerRequest>> requests_in(const notes::ReceivedNote& note) {
  const Result<Amount> granted = decode<Amount>(note.message.memo);
  if (!granted) return std::nullopt;
  const Balances total = balances_of(note.held.note);
  return std::vector<LedgerRequest>{
      {.operation = Operation::grant, .amount = *granted},
      {.operation = Operation::release, .amount = total.room - *granted},
      {.operation = Operation::pay, .amount = total.cash}};
}

}  // namespace pledger::pool::format1

pledger::Bytes pledger::pool::empty_memo_of_format1() { return encode(format1::Memo{}); }
