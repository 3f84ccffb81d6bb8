#include "contracts/pool/wallet/postings.h"

#include <set>

namespace pledger::pool {
namespace {

constexpr std::string_view kFirstWriteOffsTable = "first_write_offs.1";  // A position, by account.

std::optional<ledger::Position> first_write_off(const wallet::Store& store,
                                                const Account& account) {
  return store.get_as<ledger::Position>(kFirstWriteOffsTable, prefix_of(account))
      .value_or(std::nullopt);
}

}  // namespace

Bytes prefix_of(const Account& account) {
  return encode(account.is_lent, __builtin_bswap32(account.other));
}

wallet::KeyRange keys_of(bool is_lent, std::optional<MemberId> other) {
  if (!other) return {{uint8_t(is_lent)}, {uint8_t(uint8_t(is_lent) + 1)}};
  return {prefix_of(Account{is_lent, *other}), prefix_of(Account{is_lent, *other + 1})};
}

Amount Posting::change_of_paid_out() const {
  if (kind == payout || kind == reversal) return amount;
  return kind == payback || kind == cancellation ? -amount : Amount{};
}

std::string_view to_string(Posting::Kind kind) {
  constexpr std::array<std::string_view, Posting::refund + 1> kNames{
      "grant",    "release",      "payment",    "payout",    "return", "payback",
      "stop",     "resume",       "cut",        "write-off", "terms",  "extension",
      "reversal", "cancellation", "write-back", "refund"};
  return kNames.at(kind);
}

Bytes Postings::key(const Account& account, const Place& step) {
  Bytes key = prefix_of(account);
  append_encoded(key, __builtin_bswap64(step.position), step.index);
  return key;
}

Result<> Postings::erase_saved() { return store_->clear({kTable, kFirstWriteOffsTable}); }

void Postings::put(const Posting& posting) {
  store_->put(kTable, key(posting.account, posting.step), encode(posting));
  if (posting.kind == Posting::write_off &&
      posting.step.position < first_write_off(*store_, posting.account).value_or(UINT64_MAX)) {
    store_->put(kFirstWriteOffsTable, prefix_of(posting.account), encode(posting.step.position));
  }
}

Result<std::vector<Posting>> Postings::read(const wallet::KeyRange& keys, size_t most) const {
  return store_->range(kTable, keys, most).and_then(wallet::values_in<Posting>);
}

Result<std::optional<Posting>> Postings::find_payback(const Account& account,
                                                      ledger::Position position,
                                                      const std::string& ref) const {
  const auto made = read({key(account, {position}), key(account, {position + 1})}, SIZE_MAX);
  PLEDGER_TRY(made);
  const auto found = std::ranges::find_if(*made, [&](const Posting& one) {
    return one.kind == Posting::payback && one.id && !one.is_between_banks && one.ref == ref;
  });
  return found != made->end() ? std::optional(*found) : std::nullopt;
}

Postings::Mended Postings::mended(ledger::Position from, const Posting& last) const {
  const Place next{last.step.position, uint8_t(last.step.index + 1)};
  auto newest_first = read({key(last.account, {from}), key(last.account, next), true}, SIZE_MAX);
  Mended mended{last.after.paid_out};
  std::set<Place> undone;
  std::set<std::string> written_back;
  for (Posting& posting : std::move(newest_first).value_or(std::vector<Posting>())) {
    if (posting.kind == Posting::reversal || posting.kind == Posting::cancellation) {
      undone.insert(posting.id.value());
    } else if (posting.kind == Posting::write_back) {
      written_back.insert(posting.ref);
    } else if (posting.kind == Posting::write_off
                   ? written_back.contains(posting.ref)
                   : posting.kind != Posting::extension && posting.id &&
                         undone.contains(*posting.id)) {
      mended.mistakes.push_back(std::move(posting));
    } else {
      mended.paid_out_before -= posting.change_of_paid_out();
      mended.in_force.push_back(std::move(posting));
    }
  }
  std::ranges::reverse(mended.in_force);
  return mended;
}

// A payback may have recovered a write-off, so a correction of either changes what came after it.
Amount Postings::written_off_after(const Posting& last) const {
  const std::optional<ledger::Position> first = first_write_off(*store_, last.account);
  if (!first) return {};
  const Mended history = mended(*first, last);
  CreditLine line{.paid_out = history.paid_out_before};
  for (const Posting& posting : history.in_force) {
    if (posting.kind == Posting::write_off) line.write_off(posting.amount);
    line.pay_back(-posting.change_of_paid_out());
  }
  return line.written_off;
}

}  // namespace pledger::pool
