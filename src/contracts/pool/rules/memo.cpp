#include "contracts/pool/rules/memo.h"

#include <algorithm>

#include "base/codec.h"

namespace pledger::pool {
namespace {

enum class Label : uint8_t { request, opening };

struct PackedDecision {
  Operation operation{};
  Outcome outcome{};
  uint16_t round = 0;
  Amount amount;
  std::array<char, notes::kMaxRefBytes> ref{};  // Padded with zeros, which no ref holds.
};

struct PackedMemo {
  bool opening = false;
  MemberId counterparty = 0;
  std::vector<PackedDecision> decisions;
};

}  // namespace

Bytes encode_memo(const OwnMemo& memo) {
  PackedMemo packed{memo.opening};
  for (const auto& [request, outcome] : memo.decisions) {
    packed.counterparty = request.to.value_or(packed.counterparty);
    packed.decisions.push_back({request.operation, outcome, request.round, request.amount});
    request.ref.copy(packed.decisions.back().ref.data(), notes::kMaxRefBytes);
  }
  return encode(packed);
}

std::optional<OwnMemo> decode_own_memo(ByteView bytes) {
  const Result<PackedMemo> packed = decode<PackedMemo>(bytes);
  if (!packed) return std::nullopt;
  OwnMemo memo{packed->opening};
  for (const PackedDecision& decision : packed->decisions) {
    Request request{.operation = decision.operation,
                    .ref = {decision.ref.begin(), std::ranges::find(decision.ref, '\0')},
                    .amount = decision.amount,
                    .round = decision.round};
    if (has_counterparty(request.operation)) request.to = packed->counterparty;
    memo.decisions.push_back({std::move(request), decision.outcome});
  }
  return memo;
}

Bytes marker_label(const Request& request) {
  return std::apply([](const auto&... parts) { return encode(Label::request, parts...); },
                    request.identity());
}

Bytes opening_label(ByteView intake, uint32_t number) {
  return encode(Label::opening, intake, number);
}

}  // namespace pledger::pool
