// What the pool writes in a transaction's boxes, beside the notes.
//
// Requests are packed end to end. Those that the counterparty is to read are written once, for it,
// and the sender's own memo keeps only their place in the order and their round. A bank finds
// their sums in the scan row, and the requests in the attachment. An exporter finds the requests in
// the scan row, unless they are too many for that, which from format 4 they may be if it *listens*.
#pragma once

#include "contracts/pool/rules/numbered_key.h"
#include "contracts/pool/rules/request.h"
#include "notes/boxes.h"

namespace pledger::pool {

struct OwnMemo {
  bool opening = false;              // The notes are new capacity, and not made from others.
  std::vector<Decision> decisions;   // With one counterparty at most.
  std::vector<OpeningLine> lines{};  // Only of an opening, which has no decisions.
  std::vector<NumberedKey> keys{};   // From format 4.
  bool operator==(const OwnMemo&) const = default;
};

// The requests of one kind that a transaction sends, added up.
struct Sum {
  Operation operation{};
  Amount amount;
};

// The most that an own memo takes beside its decisions and keys.
constexpr size_t max_memo_overhead(ledger::Format format) {
  return has_numbered_keys(format) ? 5 : 4;
}

// What a decision adds to the own memo, and to the counterparty's list.
struct PackedSize {
  size_t own = 0;
  size_t addressed = 0;
};
PackedSize packed_size(ledger::Format format, const Decision& decision);
size_t packed_size(const NumberedKey& key);

// Each request must pass check_request. A memo with no decisions is the same in every format.
Bytes pack_own_memo(const OwnMemo& memo, ledger::Format format = ledger::kCurrentFormat);
notes::Message pack_message(ledger::Format format, std::span<const Decision> decisions,
                            notes::Role receiver, bool listens = false);
// The bytes that a scan row has for requests which send so many parts of a balance.
size_t scan_row_room(ledger::Format format, const Balances& sent);

// These read boxes of any format.
std::optional<OwnMemo> unpack_own_memo(ledger::Format format, const notes::OwnTransaction& own);
std::optional<std::vector<Sum>> unpack_sums(ledger::Format format, const notes::ReceivedNote& note);
// Whether a message to a bank says that its sender reads attachments.
bool says_it_listens(ledger::Format format, const notes::Message& message);

// The requests that a message lists, with no `to` or round. It needs any attachment.
std::optional<std::vector<LedgerRequest>> unpack_requests(ledger::Format format,
                                                          const notes::Message& message);

// The own memo of a format-1 row that only moves notes.
Bytes empty_memo_of_format1();

// What a request's key comes from.
Bytes key_label(const LedgerRequest& request);
Bytes key_label(const NumberedKey& key);

}  // namespace pledger::pool
