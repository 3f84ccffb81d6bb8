#include "contracts/pool/rules/reader.h"

#include "base/check.h"
#include "contracts/pool/rules/body.h"
#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/rules/memo.h"
#include "notes/boxes.h"

namespace pledger::pool {
namespace {

bool is_bank(const notes::Registry& registry, std::optional<MemberId> id) {
  const notes::Member* member = id ? registry.find(*id) : nullptr;
  return member != nullptr && member->role == notes::Role::bank;
}

void read_body(const notes::Registry& registry, ledger::Format format, LedgerRequest& request) {
  if (format < ledger::Format::v4) return;
  request.details =
      details_in_body(request.operation, is_bank(registry, request.to), body_in(request.details));
}

// No honest bank sends an attachment to a wallet that does not read it. What the note holds is
// booked as two requests that the bank could have sent.
std::vector<LedgerRequest> in_place_of_an_attachment(const Balances& sent, MemberId self) {
  std::vector<LedgerRequest> requests{{Operation::grant, kUnreadAttachment, sent.room, self},
                                      {Operation::pay, kUnreadAttachment, sent.cash, self}};
  std::erase_if(requests, [](const LedgerRequest& one) { return one.amount == Amount{}; });
  return requests;
}

std::optional<std::vector<LedgerRequest>> requests_in(const State& state, MemberId self,
                                                      ledger::Format format,
                                                      const notes::ReceivedNote& received) {
  if (format == ledger::Format::v1) return std::vector<LedgerRequest>{};
  if (received.has_attachment && received.message.attachment.empty()) {
    PLEDGER_CHECK(!is_bank(state.registry(), self));
    return in_place_of_an_attachment(balances_of(received.held.note), self);
  }
  std::optional<std::vector<LedgerRequest>> requests = unpack_requests(format, received.message);
  if (!requests) return std::nullopt;
  std::erase_if(*requests, [](const LedgerRequest& one) { return is_notice(one.operation); });
  for (LedgerRequest& request : *requests) {
    request.to = self;
    read_body(state.registry(), format, request);
  }
  return requests;
}

std::optional<Effects> effects_of(const notes::ReceivedNote& received, MemberId sender,
                                  ledger::Format format) {
  const auto sums = unpack_sums(format, received);
  if (!sums) return std::nullopt;
  Effects effects{.listens = says_it_listens(format, received.message)};
  if (!sums->empty()) effects.notes = {received.held};  // That of a notice holds nothing.
  for (const auto& [operation, amount] : *sums)
    effects.received.push_back({sender, operation, amount});
  return effects;
}

}  // namespace

bool read_custom(Decoder& in, Transfer& transfer) {
  return in.read(transfer.from) && read_any_details(in, transfer.details) &&
         in.read(transfer.operation) && in.read(transfer.amount) && in.read(transfer.ref);
}

void Effects::take(ledger::Format format, std::vector<Decision> listed,
                   std::vector<NumberedKey> numbered) {
  keys = std::move(numbered);
  decisions = std::move(listed);
  if (!has_numbered_keys(format)) keys = take_disguised(decisions);
  auto stamped = decisions.begin();
  for (const NumberedKey& key : keys) {
    if (key.series == Series::serial) serial = serial_of(key);
    if (key.series == Series::knock) knock = knock_of(key);
    if (key.series != Series::stamp) continue;
    stamped = std::find_if(stamped, decisions.end(), takes_a_stamp);
    if (stamped != decisions.end())
      stamps.push_back({uint32_t(stamped++ - decisions.begin()), stamp_of(key)});
  }
}

std::optional<Effects> read_own(const State& state, const notes::ViewingKey& key, MemberId self,
                                const ledger::ScanRow& row, const ledger::DetailRow& detail) {
  auto own = notes::open_own(state.scope(), state.registry(), key, self, row, detail);
  std::optional<OwnMemo> memo = own ? unpack_own_memo(row.format, *own) : std::nullopt;
  if (!memo) return std::nullopt;
  Effects effects{std::move(own->record.spent), std::move(own->kept)};
  std::erase_if(memo->decisions,
                [](const Decision& one) { return is_notice(one.request.operation); });
  for (Decision& one : memo->decisions) read_body(state.registry(), row.format, one.request);
  effects.take(row.format, std::move(memo->decisions), std::move(memo->keys));
  const auto& sent = own->record.sent;
  effects.listens = sent && says_it_listens(row.format, own->message) &&
                    is_bank(state.registry(), MemberId{sent->receiver.member});
  if (memo->opening) {
    effects.opened_lines = std::move(memo->lines);
    for (const notes::HeldNote& held : effects.notes) effects.opened += balances_of(held.note);
  }
  return effects;
}

std::optional<Effects> read_received(const State& state, const notes::ViewingKey& key,
                                     MemberId self, MemberId sender, const ledger::ScanRow& row) {
  const auto received =
      notes::open_received(state.scope(), state.registry(), key, self, sender, row);
  return received ? effects_of(*received, sender, row.format) : std::nullopt;
}

std::optional<std::vector<LedgerRequest>> read_incoming(const State& state,
                                                        const notes::ViewingKey& key, MemberId self,
                                                        MemberId sender, const ledger::ScanRow& row,
                                                        const ledger::DetailRow* detail) {
  const auto received =
      notes::open_received(state.scope(), state.registry(), key, self, sender, row, detail);
  return received ? requests_in(state, self, row.format, *received) : std::nullopt;
}

std::optional<Effects> read_itemised(const State& state, const notes::ViewingKey& key,
                                     MemberId self, MemberId sender, const ledger::ScanRow& row,
                                     const ledger::DetailRow* detail) {
  const auto received =
      notes::open_received(state.scope(), state.registry(), key, self, sender, row, detail);
  auto effects = received ? effects_of(*received, sender, row.format) : std::nullopt;
  if (!effects || row.format == ledger::Format::v1) return effects;
  auto requests = requests_in(state, self, row.format, *received);
  if (!requests) return std::nullopt;
  effects->received.clear();
  for (LedgerRequest& request : *requests) {
    effects->received.push_back({sender, request.operation, request.amount, std::move(request.ref),
                                 std::move(request.details)});
  }
  return effects;
}

}  // namespace pledger::pool
