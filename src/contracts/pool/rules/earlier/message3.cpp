#include "contracts/pool/rules/earlier/message3.h"

#include <algorithm>

namespace pledger::pool::format3 {
namespace {

using notes::Packer;
using notes::Unpacker;

// A request starts with one byte: its operation, its outcome, and whether a round follows.
constexpr uint8_t kOutcomeShift = 4;
constexpr uint8_t kHasRound = 0x80;
// In place of the operation: that is in the next byte, and details come after the amount.
constexpr uint8_t kWide = 15;
constexpr Operation kLastOperation = Operation::refund;
static_assert(uint8_t(Operation::terms) <= kWide);
static_assert(uint8_t(kLastOutcome) << kOutcomeShift < kHasRound);

void pack_start(Packer& out, const LedgerRequest& request, Outcome outcome, uint16_t round) {
  const auto operation = uint8_t(request.operation);
  out.byte((request.is_about_loans() ? kWide : operation) | uint8_t(outcome) << kOutcomeShift |
           (round != 0 ? kHasRound : 0));
  if (request.is_about_loans()) out.byte(operation);
  if (round != 0) out.number(round);
}

void pack_content(Packer& out, const LedgerRequest& request) {
  pack_ref_and_amount(out, request);
  if (request.is_about_loans()) request.details.empty() ? out.byte(0) : out.raw(request.details);
}

Start unpack_start(Unpacker& in) {
  const uint8_t flags = in.byte();
  const uint8_t narrow = flags % (1 << kOutcomeShift);
  const bool is_wide = narrow == kWide;
  const auto operation = Operation(is_wide ? in.byte() : narrow);
  if (operation > (is_wide ? kLastOperation : Operation::write_off)) in.reject();
  return {operation, Outcome(flags % kHasRound >> kOutcomeShift),
          uint16_t((flags & kHasRound) != 0 ? in.number(UINT16_MAX) : 0), is_wide};
}

void unpack_content(Unpacker& in, const Start& start, LedgerRequest& request) {
  unpack_ref_and_amount(in, request);
  if (start.has_body) request.details = pack(read_details(in));
}

// The second byte of a wide start counts as content.
MessageSize size_of(const Decision& decision) {
  const LedgerRequest& request = decision.request;
  const size_t wide =
      request.is_about_loans() ? 1 + std::max<size_t>(1, request.details.size()) : 0;
  return {1 + (request.round != 0 ? notes::packed_size(request.round) : 0), 1,
          wide + size_of_ref_and_amount(request)};
}

}  // namespace

const MessageCodec kCodec{pack_start, pack_content, unpack_start, unpack_content, size_of};

}  // namespace pledger::pool::format3
