#include "contracts/pool/rules/memo.h"

#include <map>

#include "contracts/pool/rules/earlier/memo1.h"
#include "contracts/pool/rules/message.h"

namespace pledger::pool {
namespace {

using notes::Packer;
using notes::Unpacker;

// An own memo starts with these flags. Before format 4 it had only the first.
constexpr uint8_t kIsOpening = 1;
constexpr uint8_t kHasKeys = 2;

// Among the sums for a bank, with an amount of zero.
constexpr Operation kListens = kFirstNotice;

MemberId unpack_member(Unpacker& in) {
  return static_cast<MemberId>(in.number(notes::kMaxMembers - 1));
}

void pack_keys(Packer& out, std::span<const NumberedKey> keys) {
  out.number(keys.size());
  for (const auto& [series, line, number, value] : keys) {
    out.byte(uint8_t(series));
    for (const uint64_t part : {uint64_t{line}, number, value}) out.number(part);
  }
}

std::vector<NumberedKey> unpack_keys(Unpacker& in) {
  std::vector<NumberedKey> keys(in.number(ledger::kRequestKeysPerTx));
  for (NumberedKey& key : keys) {
    key = {Series{in.byte()}, unpack_member(in), in.number(kMaxKeyValue), in.number(kMaxKeyValue)};
  }
  return keys;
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

std::optional<std::vector<Sum>> sums_in(ledger::Format format, ByteView memo) {
  Unpacker in(memo);
  std::vector<Sum> sums;
  while (in.has_more())
    sums.push_back({message_codec(format).unpack_start(in).operation, unpack_amount(in)});
  return in.ok() ? std::optional(std::move(sums)) : std::nullopt;
}

}  // namespace

// The counterparty's note takes a byte of flags, and an amount for each part that it has.
size_t scan_row_room(ledger::Format format, const Balances& sent) {
  constexpr size_t kMaxAmountBytes = 9;
  const size_t parts = (sent.room > Amount{} ? 1 : 0) + (sent.cash > Amount{} ? 1 : 0);
  return notes::peer_box_room(format) - 1 - parts * kMaxAmountBytes;
}

PackedSize packed_size(ledger::Format format, const Decision& decision) {
  const auto [start, bare_start, content] = message_codec(format).size_of(decision);
  return is_addressed(decision) ? PackedSize{start, bare_start + content}
                                : PackedSize{start + content};
}

size_t packed_size(const NumberedKey& key) {
  return 1 + notes::packed_size(key.line) + notes::packed_size(key.number) +
         notes::packed_size(key.value);
}

Bytes pack_own_memo(const OwnMemo& memo, ledger::Format format) {
  const MessageCodec& codec = message_codec(format);
  MemberId counterparty = 0;
  for (const Decision& decision : memo.decisions) {
    counterparty = decision.request.to.value_or(counterparty);
  }
  Packer out;
  out.byte((memo.opening ? kIsOpening : 0) | (memo.keys.empty() ? 0 : kHasKeys));
  out.number(counterparty);
  if (!memo.keys.empty()) pack_keys(out, memo.keys);
  for (const OpeningLine& line : memo.lines) {
    out.number(line.lender);
    out.number(line.borrower);
    out.number(static_cast<uint64_t>(line.limit.cents));
  }
  for (const Decision& decision : memo.decisions) {
    codec.pack_start(out, decision.request, decision.outcome, decision.request.round);
    if (!is_addressed(decision)) codec.pack_content(out, decision.request);
  }
  return out.take();
}

notes::Message pack_message(ledger::Format format, std::span<const Decision> decisions,
                            notes::Role receiver, bool listens) {
  const MessageCodec& codec = message_codec(format);
  std::vector<LedgerRequest> requests;
  Balances sent;
  Packer list;
  for (const Decision& decision : decisions) {
    if (!is_addressed(decision)) continue;
    requests.push_back(decision.request);
    sent += change_for_receiver(decision.request.operation, {1});
    codec.pack_start(list, decision.request, Outcome::committed, 0);
    codec.pack_content(list, decision.request);
  }
  Bytes listed = list.take();
  if (receiver != notes::Role::bank &&
      (format < ledger::Format::v4 || listed.size() <= scan_row_room(format, sent))) {
    return {.memo = std::move(listed)};
  }
  std::vector<Sum> all = sums_of(requests);
  if (listens && format >= ledger::Format::v4) all.push_back({kListens});
  Packer sums;
  for (const auto& [operation, amount] : all) {
    codec.pack_start(sums, {operation}, Outcome::committed, 0);
    sums.number(static_cast<uint64_t>(amount.cents));
  }
  return {.memo = sums.take(), .attachment = std::move(listed)};
}

std::optional<OwnMemo> unpack_own_memo(ledger::Format format, const notes::OwnTransaction& own) {
  if (format == ledger::Format::v1) return format1::own_memo_in(own.record.memo);
  std::optional<std::vector<LedgerRequest>> addressed = unpack_requests(format, own.message);
  if (!addressed) return std::nullopt;
  auto next_addressed = addressed->begin();

  const MessageCodec& codec = message_codec(format);
  Unpacker in(own.record.memo);
  const uint8_t flags = in.byte();
  OwnMemo memo{.opening = (flags & kIsOpening) != 0};
  const MemberId counterparty = unpack_member(in);
  if ((flags & kHasKeys) != 0) memo.keys = unpack_keys(in);
  while (memo.opening && in.has_more()) {
    memo.lines.push_back({unpack_member(in), unpack_member(in), unpack_amount(in)});
  }
  while (in.has_more()) {
    const Start start = codec.unpack_start(in);
    Decision& decision = memo.decisions.emplace_back(
        Decision{{.operation = start.operation, .round = start.round}, start.outcome});
    LedgerRequest& request = decision.request;
    if (has_counterparty(request.operation)) request.to = counterparty;
    if (!is_addressed(decision)) {
      codec.unpack_content(in, start, request);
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
  if (format == ledger::Format::v1 || !note.has_attachment) {
    const auto requests = format == ledger::Format::v1 ? format1::requests_in(note)
                                                       : unpack_requests(format, note.message);
    return requests ? std::optional(sums_of(*requests)) : std::nullopt;
  }
  std::optional<std::vector<Sum>> sums = sums_in(format, note.message.memo);
  if (sums) std::erase_if(*sums, [](const Sum& sum) { return sum.operation == kListens; });
  return sums;
}

bool says_it_listens(ledger::Format format, const notes::Message& message) {
  if (format < ledger::Format::v4 || message.attachment.empty()) return false;
  const std::vector<Sum> sums = sums_in(format, message.memo).value_or(std::vector<Sum>());
  return std::ranges::count(sums, kListens, &Sum::operation) > 0;
}

std::optional<std::vector<LedgerRequest>> unpack_requests(ledger::Format format,
                                                          const notes::Message& message) {
  const MessageCodec& codec = message_codec(format);
  Unpacker in(message.attachment.empty() ? message.memo : message.attachment);
  std::vector<LedgerRequest> requests;
  while (in.has_more()) {
    const Start start = codec.unpack_start(in);
    codec.unpack_content(in, start, requests.emplace_back(LedgerRequest{start.operation}));
  }
  return in.ok() ? std::optional(std::move(requests)) : std::nullopt;
}

Bytes key_label(const LedgerRequest& request) {
  return std::apply([](const auto&... parts) { return encode(parts...); }, request.identity());
}

// A request's label starts with its operation, which is never this byte.
Bytes key_label(const NumberedKey& key) {
  return encode(uint8_t{UINT8_MAX}, key.series, key.line, key.number);
}

}  // namespace pledger::pool
