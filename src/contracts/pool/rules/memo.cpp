#include "contracts/pool/rules/memo.h"

#include <algorithm>
#include <map>

#include "notes/packing.h"

namespace pledger::pool {
namespace {

using notes::Packer;
using notes::Unpacker;

// A request starts with one byte: its operation, its outcome, and whether a round follows.
constexpr uint8_t kOutcomeShift = 4;
constexpr uint8_t kHasRound = 0x80;
// In place of the operation: that is in the next byte, and details come after the amount.
constexpr uint8_t kWide = 15;
static_assert(static_cast<int>(Operation::terms) <= kWide);
static_assert(static_cast<int>(last_value(Outcome{})) << kOutcomeShift < kHasRound);

void pack_operation(Packer& out, const LedgerRequest& request, uint8_t other_flags = 0) {
  const auto operation = static_cast<uint8_t>(request.operation);
  out.byte((request.is_about_loans() ? kWide : operation) | other_flags);
  if (request.is_about_loans()) out.byte(operation);
}

bool is_wide(uint8_t flags) { return flags % (1 << kOutcomeShift) == kWide; }

Operation operation_in(uint8_t flags, Unpacker& in) {
  const auto operation = Operation(is_wide(flags) ? in.byte() : flags % (1 << kOutcomeShift));
  if (operation > (is_wide(flags) ? last_value(operation) : Operation::write_off)) in.reject();
  return operation;
}

void pack_content(Packer& out, const LedgerRequest& request) {
  out.text(request.ref);
  if (has_amount(request.operation)) out.number(static_cast<uint64_t>(request.amount.cents));
  if (request.is_about_loans()) request.details.empty() ? out.byte(0) : out.raw(request.details);
}

MemberId unpack_member(Unpacker& in) {
  return static_cast<MemberId>(in.number(notes::kMaxMembers - 1));
}

Amount unpack_amount(Unpacker& in) {
  return {static_cast<int64_t>(in.number(notes::kMaxAmount.cents))};
}

void unpack_content(uint8_t flags, Unpacker& in, LedgerRequest& request) {
  request.ref = in.text();
  if (has_amount(request.operation)) request.amount = unpack_amount(in);
  if (is_wide(flags)) request.details = pack(read_details(in));
}

// In the order of the operations. Those that move nothing are left out.
std::vector<Sum> sums_of(std::span<const LedgerRequest> requests) {
  std::map<Operation, Amount> by_operation;
  for (const LedgerRequest& request : requests) {
    if (change_for_receiver(request.operation, request.amount) != Balances{}) {
      by_operation[request.operation] += request.amount;
    }
  }
  std::vector<Sum> sums;
  sums.reserve(by_operation.size());
  for (const auto& [operation, amount] : by_operation) sums.push_back({operation, amount});
  return sums;
}

namespace format1 {

struct Decision {
  Operation operation{};
  Outcome outcome{};
  uint16_t round = 0;
  Amount amount;
  std::array<char, 64> ref{};  // Padded with zeros, which no ref holds.
};

struct Memo {
  bool opening = false;
  MemberId counterparty = 0;
  std::vector<Decision> decisions;
};

std::optional<OwnMemo> own_memo_in(ByteView bytes) {
  const Result<Memo> old = decode<Memo>(bytes);
  if (!old) return std::nullopt;
  OwnMemo memo{old->opening};
  for (const Decision& decision : old->decisions) {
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
std::optional<std::vector<Sum>> sums_in(const notes::ReceivedNote& note) {
  const Result<Amount> granted = decode<Amount>(note.message.memo);
  if (!granted) return std::nullopt;
  const Balances total = balances_of(note.held.note);
  return sums_of(
      std::array{LedgerRequest{.operation = Operation::grant, .amount = *granted},
                 LedgerRequest{.operation = Operation::release, .amount = total.room - *granted},
                 LedgerRequest{.operation = Operation::pay, .amount = total.cash}});
}

}  // namespace format1
}  // namespace

PackedSize packed_size(const Decision& decision) {
  const LedgerRequest& request = decision.request;
  const size_t head = 1 + (request.round != 0 ? notes::packed_size(request.round) : 0);
  const size_t wide =
      request.is_about_loans() ? 1 + std::max<size_t>(1, request.details.size()) : 0;
  const size_t body = wide + notes::packed_size(request.ref) +
                      (has_amount(request.operation)
                           ? notes::packed_size(static_cast<uint64_t>(request.amount.cents))
                           : 0);
  return is_addressed(decision) ? PackedSize{head, 1 + body} : PackedSize{head + body};
}

Bytes pack_own_memo(const OwnMemo& memo) {
  MemberId counterparty = 0;
  for (const Decision& decision : memo.decisions) {
    counterparty = decision.request.to.value_or(counterparty);
  }
  Packer out;
  out.byte(memo.opening ? 1 : 0);
  out.number(counterparty);
  for (const OpeningLine& line : memo.lines) {
    out.number(line.lender);
    out.number(line.borrower);
    out.number(static_cast<uint64_t>(line.limit.cents));
  }
  for (const Decision& decision : memo.decisions) {
    const LedgerRequest& request = decision.request;
    pack_operation(out, request,
                   static_cast<uint8_t>(decision.outcome) << kOutcomeShift |
                       (request.round != 0 ? kHasRound : 0));
    if (request.round != 0) out.number(request.round);
    if (!is_addressed(decision)) pack_content(out, request);
  }
  return out.take();
}

notes::Message pack_message(std::span<const Decision> decisions, notes::Role receiver) {
  std::vector<LedgerRequest> requests;
  Packer list;
  for (const Decision& decision : decisions) {
    if (!is_addressed(decision)) continue;
    requests.push_back(decision.request);
    pack_operation(list, decision.request);
    pack_content(list, decision.request);
  }
  if (receiver != notes::Role::bank) return {.memo = list.take()};
  Packer sums;
  for (const auto& [operation, amount] : sums_of(requests)) {
    pack_operation(sums, {operation});
    sums.number(static_cast<uint64_t>(amount.cents));
  }
  return {.memo = sums.take(), .attachment = list.take()};
}

std::optional<OwnMemo> unpack_own_memo(ledger::Format format, const notes::OwnTransaction& own) {
  if (format == ledger::Format::v1) return format1::own_memo_in(own.record.memo);
  std::optional<std::vector<LedgerRequest>> addressed = unpack_requests(own.message);
  if (!addressed) return std::nullopt;
  auto next_addressed = addressed->begin();

  Unpacker in(own.record.memo);
  OwnMemo memo{.opening = in.byte() != 0};
  const MemberId counterparty = unpack_member(in);
  while (memo.opening && in.has_more()) {
    memo.lines.push_back({unpack_member(in), unpack_member(in), unpack_amount(in)});
  }
  while (in.has_more()) {
    const uint8_t flags = in.byte();
    Decision& decision = memo.decisions.emplace_back();
    LedgerRequest& request = decision.request;
    request.operation = operation_in(flags, in);
    decision.outcome = static_cast<Outcome>(flags % kHasRound >> kOutcomeShift);
    if (has_counterparty(request.operation)) request.to = counterparty;
    if ((flags & kHasRound) != 0) request.round = static_cast<uint16_t>(in.number(UINT16_MAX));
    if (!is_addressed(decision)) {
      unpack_content(flags, in, request);
    } else if (next_addressed == addressed->end()) {
      in.reject();
    } else {
      request.ref = std::move(next_addressed->ref);
      request.details = std::move(next_addressed->details);
      request.amount = next_addressed++->amount;
    }
  }
  return in.ok() ? std::optional(std::move(memo)) : std::nullopt;
}

std::optional<std::vector<Sum>> unpack_sums(ledger::Format format,
                                            const notes::ReceivedNote& note) {
  if (format == ledger::Format::v1) return format1::sums_in(note);
  if (!note.has_attachment) {
    const auto requests = unpack_requests(note.message);
    return requests ? std::optional(sums_of(*requests)) : std::nullopt;
  }
  Unpacker in(note.message.memo);
  std::vector<Sum> sums;
  while (in.has_more()) sums.push_back({operation_in(in.byte(), in), unpack_amount(in)});
  return in.ok() ? std::optional(std::move(sums)) : std::nullopt;
}

std::optional<std::vector<LedgerRequest>> unpack_requests(const notes::Message& message) {
  Unpacker in(message.attachment.empty() ? message.memo : message.attachment);
  std::vector<LedgerRequest> requests;
  while (in.has_more()) {
    LedgerRequest& request = requests.emplace_back();
    const uint8_t flags = in.byte();
    request.operation = operation_in(flags, in);
    unpack_content(flags, in, request);
  }
  return in.ok() ? std::optional(std::move(requests)) : std::nullopt;
}

Bytes empty_memo_of_format1() { return encode(format1::Memo{}); }

Bytes key_label(const LedgerRequest& request) {
  return std::apply([](const auto&... parts) { return encode(parts...); }, request.identity());
}

}  // namespace pledger::pool
