// Turns the rows that a notes::Scanner matched into notes and requests.
#pragma once

#include "contracts/pool/rules/request.h"
#include "contracts/pool/rules/serial.h"
#include "contracts/pool/rules/state.h"
#include "ledger/seal.h"

namespace pledger::pool {

// What a counterparty moved in one transaction by its requests of one kind.
struct Transfer {
  MemberId from = 0;
  Operation operation{};
  Amount amount;
  std::string ref{};  // Only from `read_itemised`, where it stands for one request.
  Bytes details{};    // Likewise.
  bool operator==(const Transfer&) const = default;
};

void encode_custom(auto& sink, const Transfer& transfer) {
  const auto add = [&](const auto&... fields) { (encode_to(sink, fields), ...); };
  add(transfer.from);
  encode_any_details(sink, transfer.details);
  add(transfer.operation, transfer.amount, transfer.ref);
}
bool read_custom(Decoder& in, Transfer& transfer);

struct Stamped {
  uint32_t decision = 0;  // Its index.
  Stamp stamp;
  bool operator==(const Stamped&) const = default;
};

// All that one transaction does to one member.
struct Effects {
  std::vector<notes::PieceId> spent;
  std::vector<notes::HeldNote> notes;  // The member's new notes, with no dummies.
  std::vector<Decision> decisions;     // The member's own requests.
  std::vector<Transfer> received;
  Balances opened;  // What a genesis, or a raise of the capacity, gave the member.
  std::vector<OpeningLine> opened_lines{};
  std::vector<NumberedKey> keys{};  // Those that an earlier format disguised too.
  bool listens = false;             // Its sender tells the bank that it reads attachments.
  // Some of the keys again, by their types.
  std::optional<Serial> serial{};
  std::optional<Knock> knock{};
  std::vector<Stamped> stamps{};
  bool operator==(const Effects&) const = default;

  // Fills in the decisions and all the keys, from what an own box of this format lists.
  void take(ledger::Format format, std::vector<Decision> listed, std::vector<NumberedKey> numbered);
};

// All are thread-safe, read rows of any format, check the notes against the row's leaf, and return
// nothing for a row that is not the pool's or not this member's. `state` may be from any seal that
// knows the members.

// For a match whose sender is the member itself.
std::optional<Effects> read_own(const State& state, const notes::ViewingKey& key, MemberId self,
                                const ledger::ScanRow& row, const ledger::DetailRow& detail);

// For any other match.
std::optional<Effects> read_received(const State& state, const notes::ViewingKey& key,
                                     MemberId self, MemberId sender, const ledger::ScanRow& row);

inline constexpr const char* kUnreadAttachment = "UNREAD ATTACHMENT";

// The committed requests that such a row addresses to the member, one by one with their references,
// in the order of their Place. Their rounds are not shown. A bank needs the detail row. An
// exporter that gives none reads an attachment as one grant and one payback of the sums that it
// moves, under the reference kUnreadAttachment. A row of format 1 lists none.
std::optional<std::vector<LedgerRequest>> read_incoming(const State& state,
                                                        const notes::ViewingKey& key, MemberId self,
                                                        MemberId sender, const ledger::ScanRow& row,
                                                        const ledger::DetailRow* detail);

// As read_received, with a transfer for each request where the row lists them, and not their sums.
std::optional<Effects> read_itemised(const State& state, const notes::ViewingKey& key,
                                     MemberId self, MemberId sender, const ledger::ScanRow& row,
                                     const ledger::DetailRow* detail);

}  // namespace pledger::pool
