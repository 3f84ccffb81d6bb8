#include "contracts/pool/rules/reader.h"

#include "base/check.h"
#include "contracts/pool/rules/body.h"
#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/rules/memo.h"
#include "notes/boxes.h"

namespace pledger::pool {
namespace {

void read_body(const notes::Registry& registry, ledger::Format format, LedgerRequest& request) {
  if (format < ledger::Format::v4) return;
  const notes::Member* receiver = request.to ? registry.find(*request.to) : nullptr;
  request.details =
      details_in_body(request.operation, receiver != nullptr && receiver->role == notes::Role::bank,
                      body_in(request.details));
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
  effects.save = memo->save;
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
  const auto sums = received ? unpack_sums(row.format, *received) : std::nullopt;
  if (!sums) return std::nullopt;
  Effects effects;
  if (!sums->empty()) effects.notes = {received->held};  // That of a notice holds nothing.
  for (const auto& [operation, amount] : *sums)
    effects.received.push_back({sender, operation, amount});
  return effects;
}

std::optional<std::vector<LedgerRequest>> read_incoming(const State& state,
                                                        const notes::ViewingKey& key, MemberId self,
                                                        MemberId sender, const ledger::ScanRow& row,
                                                        const ledger::DetailRow* detail) {
  const auto received =
      notes::open_received(state.scope(), state.registry(), key, self, sender, row, detail);
  if (!received) return std::nullopt;
  if (row.format == ledger::Format::v1) return std::vector<LedgerRequest>{};
  PLEDGER_CHECK(detail != nullptr || !received->has_attachment);
  std::optional<std::vector<LedgerRequest>> requests =
      unpack_requests(row.format, received->message);
  if (!requests) return std::nullopt;
  std::erase_if(*requests, [](const LedgerRequest& one) { return is_notice(one.operation); });
  for (LedgerRequest& request : *requests) {
    request.to = self;
    read_body(state.registry(), row.format, request);
  }
  return requests;
}

std::optional<Effects> read_itemised(const State& state, const notes::ViewingKey& key,
                                     MemberId self, MemberId sender, const ledger::ScanRow& row,
                                     const ledger::DetailRow* detail) {
  std::optional<Effects> effects = read_received(state, key, self, sender, row);
  if (!effects || row.format == ledger::Format::v1) return effects;
  auto requests = read_incoming(state, key, self, sender, row, detail);
  if (!requests) return std::nullopt;
  effects->received.clear();
  for (LedgerRequest& request : *requests) {
    effects->received.push_back({sender, request.operation, request.amount, std::move(request.ref),
                                 std::move(request.details)});
  }
  return effects;
}

}  // namespace pledger::pool
