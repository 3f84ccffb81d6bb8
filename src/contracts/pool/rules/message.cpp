#include "contracts/pool/rules/message.h"

#include "contracts/pool/rules/body.h"
#include "contracts/pool/rules/earlier/message3.h"

namespace pledger::pool {
namespace format4 {
namespace {

using notes::Packer;
using notes::Unpacker;

// The first byte has the kind in its low six bits.
constexpr uint8_t kHasBody = 0x40;
constexpr uint8_t kHasEnding = 0x80;  // The outcome and the round follow, as one number.
constexpr uint64_t kOutcomes = 16;
static_assert(last_value(Operation{}) < kFirstNotice && uint8_t(kLastNotice) < kHasBody);
static_assert(uint8_t(last_value(Outcome{})) < kOutcomes);

uint64_t ending_of(Outcome outcome, uint16_t round) { return round * kOutcomes + uint8_t(outcome); }

void pack_start(Packer& out, const LedgerRequest& request, Outcome outcome, uint16_t round) {
  const uint64_t ending = ending_of(outcome, round);
  out.byte(uint8_t(request.operation) | (request.details.empty() ? 0 : kHasBody) |
           (ending == 0 ? 0 : kHasEnding));
  if (ending != 0) out.number(ending);
}

// An id takes half as many bytes in numbers as in text. The relation checks that it is one.
Place id_in(const LedgerRequest& request) { return parse_place(request.ref).value_or(Place{}); }

void pack_content(Packer& out, const LedgerRequest& request) {
  if (names_a_place(request.operation)) {
    const Place place = id_in(request);
    out.number(place.position);
    out.byte(place.index);
    if (has_amount(request.operation)) out.number(uint64_t(request.amount.cents));
  } else {
    pack_ref_and_amount(out, request);
  }
  if (!request.details.empty()) out.sized(body_in(request.details));
}

Start unpack_start(Unpacker& in) {
  const uint8_t first = in.byte();
  const uint64_t ending = (first & kHasEnding) != 0 ? in.number((kOutcomes << 16U) - 1) : 0;
  const Start start{Operation(first % kHasBody), Outcome(ending % kOutcomes),
                    uint16_t(ending / kOutcomes), (first & kHasBody) != 0};
  const bool is_known = start.operation <= last_value(Operation{}) || is_notice(start.operation);
  if (!is_known || start.outcome > last_value(Outcome{})) in.reject();
  return start;
}

void unpack_content(Unpacker& in, const Start& start, LedgerRequest& request) {
  if (names_a_place(request.operation)) {
    request.ref = to_string(Place{in.number(INT64_MAX), in.byte()});
    if (has_amount(request.operation)) request.amount = unpack_amount(in);
  } else {
    unpack_ref_and_amount(in, request);
  }
  if (start.has_body) request.details = as_details(in.sized());
}

size_t size_of_head(const LedgerRequest& request) {
  if (!names_a_place(request.operation)) return size_of_ref_and_amount(request);
  return notes::packed_size(id_in(request).position) + 1 +
         (has_amount(request.operation) ? notes::packed_size(uint64_t(request.amount.cents)) : 0);
}

MessageSize size_of(const Decision& decision) {
  const uint64_t ending = ending_of(decision.outcome, decision.request.round);
  const Bytes& details = decision.request.details;
  const size_t body = details.empty() ? 0 : body_in(details).size();
  return {1 + (ending == 0 ? 0 : notes::packed_size(ending)), 1,
          size_of_head(decision.request) + (details.empty() ? 0 : notes::packed_size(body) + body)};
}

constexpr MessageCodec kCodec{pack_start, pack_content, unpack_start, unpack_content, size_of};

}  // namespace
}  // namespace format4

const MessageCodec& message_codec(ledger::Format format) {
  return format < ledger::Format::v4 ? format3::kCodec : format4::kCodec;
}

void pack_ref_and_amount(notes::Packer& out, const LedgerRequest& request) {
  out.text(request.ref);
  if (has_amount(request.operation)) out.number(uint64_t(request.amount.cents));
}

void unpack_ref_and_amount(notes::Unpacker& in, LedgerRequest& request) {
  request.ref = in.text();
  if (has_amount(request.operation)) request.amount = unpack_amount(in);
}

size_t size_of_ref_and_amount(const LedgerRequest& request) {
  return notes::packed_size(request.ref) +
         (has_amount(request.operation) ? notes::packed_size(uint64_t(request.amount.cents)) : 0);
}

Amount unpack_amount(notes::Unpacker& in) { return {int64_t(in.number(notes::kMaxAmount.cents))}; }

}  // namespace pledger::pool
